# A leader that was cut off gave up samples

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories.

**How it showed.** Three racks lost each other for longer than the buffer. Afterwards all 40 accepted triggers listed the other racks' links as `readout_unreachable`, though their nodes had held the samples.

**Cause.** The leader took any builder's answer as proof that it was not the one cut off, and the builder in its own rack always answered. The records waited in the draft until etcd was back.

**Fix.** A leader gives no node up while it lacks etcd or storage, or its log is a second behind, nor for 3 s after that. A new leader had the same mistake: it took the builders' word at once that a node had long been out. After more than 2 s without a leader, it now waits those 3 s too.

**Test.** `test_switch_outage.py`.

**Cost.** Reasoned: if a readout machine dies in a stall of the log, its triggers may wait 3 s longer.
