# After a step back, two complete records of one window differ

Status: open

**Found by** a model that wrote none of the code, trying the known issues.

**How it showed.** A window was saved, the clocks and the link went back 8 s, and the same window was saved again with other samples.

**Cause.** A timestamp is a sample's only name, and the link took two samples with that name. Each record is true, and [of one pass only](029-record-mixes-two-passes.md).

**Fix.** That case is fixed. To drop the second pass would cost an hour of samples for a step of an hour, but a record needs only one gap to be incomplete. Before its links reuse timestamps, a readout node tells the leader which, from their writers' histories, and keeps them with its claims for later leaders. A record of those times that would be complete lists one sample of one link as a `link_gap`, and `explain` names the clock. All records of the repeated time get it, since neither a node nor a new leader knows which windows were saved.

**What is open.** The rings are the only memory of which times were used. If the clock is set back while the cluster is down, or across a reboot, nothing marks the second pass. By reasoning, a record that a new leader saves before that node's first answer is not marked either.

**What was tried.** A fix was built, and passed its tests: the log's state has the times of all complete records, each Keep passes them on, new rings count them as repeated, and a new leader holds such a record back until it has heard the node. It is not merged. Its few more bytes shift the simulator's timing, which exposed two faults elsewhere. `Overload.TenTimesWhatTheLeaderCanTake…/2` then misses its limit by 0.004%, since a simulated step takes a tick however much of its last turn it uses; ending that turn with the step's work made it pass. And seed 1145 ends in a false verdict of a partial restore, after a power cut while two disks failed their writes: a bookmark's first `acknowledged` is only an upper bound, and `has_gone_back` takes it for a fact. That was not mended in time.

**Test.** `test_two_passes.py::test_two_complete_records_of_one_window_are_the_same`. The one after it, across `down` and `up`, is expected to fail. One cluster test and three scenarios demanded a complete record of the second pass, and now demand all of its samples but one.

**Cost.** One sample of each record in the repeated time, and those records count as incomplete. `Kept` has a new field.
