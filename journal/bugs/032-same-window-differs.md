# After a step back, two complete records of one window differ

Status: fixed

**Found by** a model that wrote none of the code, trying the known issues.

**How it showed.** A window was saved, the clocks and the link went back 8 s, and the same window was saved again with other samples.

**Cause.** A timestamp is a sample's only name, and the link took two samples with that name. Each record is true, and [of one pass only](029-record-mixes-two-passes.md).

**Fix.** To drop the second pass would cost an hour of samples for a step of an hour, but a record needs only one gap to be incomplete. Before its links reuse timestamps, a readout node tells the leader which, from their writers' histories, and keeps them with its claims for later leaders. A record of those times that would be complete lists one sample of one link as a `link_gap`, and `explain` names the clock. All records of the repeated time get it, since neither a node nor a new leader knows which windows were saved.

**Across `down` or a reboot.** The rings were the only memory of which times were used. Now the log's state has the times of all complete records, as four ranges, and each Keep passes them on. At their first Keep, rings count those as repeated if any lies ahead of their clock, which with right clocks none does. After a cold start they compare with their own beginning instead. If the clock later goes back to before that beginning, the recorded times from before it are repeated too. A new leader holds a complete record of a recorded time back until it has heard its nodes.

**A link's own clock.** One that goes back while there are no rings looks like a lag. So the recorded times from before the rings, which a link brings that began over 0.1 s behind, count as repeated too, from the next Keep on.

**What was tried.** An earlier build of this shifted the simulator's timing, which exposed [301](301-false-restore-after-failed-stamps.md) and a test of overload with no margin. Both were mended first. To compare every new ring with its own beginning would mark good records, since other modules' records go on while a node is unreached. That was only reasoned.

**What remains,** by reasoning. Nothing is marked if the clock has passed all recorded times but 0.1 s when the rings are compared, so the repeated samples are then only those from before that moment. Records of earlier releases are not known. A record whose node is given up before it has answered a new leader is not marked.

**Test.** `test_two_passes.py::test_two_complete_records_of_one_window_are_the_same` and the one after it, and four scenarios in `clock_steps_test.cpp`. One cluster test and three scenarios demanded a complete record of the second pass, and now demand all of its samples but one.

**Cost.** One sample of each record in the repeated time, and those records count as incomplete. So do records of new rings on a host that is behind the others by over 0.1 s, for that long. `Kept`, `Keep` and the log's state have new fields, which add up to about 80 bytes to a page. After a takeover, a record that has all its samples may wait for a dead readout node, for the buffer's length at most.
