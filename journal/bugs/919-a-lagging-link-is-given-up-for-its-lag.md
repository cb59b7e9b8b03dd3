# A stall gives up a lagging link for its whole lag

Status: fixed

**Found by** a model that wrote none of the code, testing links.

**How it showed.** A link lagged by 8 s, and its process was paused for 3 s. A second later a trigger was saved at once as `not_arrived`. The same window was complete when its samples were due.

**Cause.** At a stall `LinkWatch::observe` sets `given_up_` to the host's clock, and not to what the link has missed, and keeps it when the link resumes. The silence before a link's first packet seems to do the same.

**Fix.** A link is given up only while it is silent or too far behind.

**Test.** `test_sound_packets_become_part_of_the_record.py::test_a_lagging_link_is_waited_for_again_after_a_pause` failed before. `LinkWatch.ALaggingLinkIsWaitedForAgainAsSoonAsItResumes` is new.

**Cost.** Those triggers wait for the link's lag, as all others on it do.
