# `trust` refuses a link of which only some packets are early

Status: fixed

**Found by** a model that wrote none of the code, testing links.

**How it showed.** A board drifted to just over 100 ms ahead, so its quicker packets were dropped. `pluck trust` failed, and the losses went on. It worked once all packets were early.

**Cause.** `LinkWatch::diagnose_flow` reports `clock_ahead`, but only `diagnose_stall` sets `is_trustable`. So the command gives up without sending `TrustLink`.

**Fix.** Such a link is trustable too. Its offset is believed already, so the operator's word only moves the limit to its present lead, once, and leaves no gap.

**Test.** `test_trust_believes_the_time_that_it_shows.py::test_a_link_that_has_drifted_to_just_over_the_limit_can_be_trusted`.

**Cost.** None.
