# A stall on new rings is dated up to 11 s back

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** A readout host lost its rings 6 s into a run. Its readout node was back at once, and its links after 3.5 s. Records lacked 3.52 s, and `livetime` had 9.72 s dead for `link`: all the time since the run began. With links that come within `link_wait_s`, or with the old rings, the figures agree. 2fe2898 fails the test too.

**Cause.** At its first look at an empty ring `LinkWatch::observe` takes the link to be behind by the longest lag (`readout/link_watch.cpp:86` to `:88`). When the wait becomes a stall, `ModuleWatch::review_outage` dates that from `unreported` (`trigger/peers/module_watch.cpp:123`), though the leader had the link's reports for that time.

**Fix.** A link whose ring has never been written is behind only since a readout node first served that ring. The time before that was answered for by the old rings, or by the node's silence.

**Test.** `test_dead_time_after_new_rings.py`.

**Cost.** None.
