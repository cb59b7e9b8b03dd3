# After a timeout a record is `saved` within one rack

Status: fixed

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** The data hosts' storage nodes in two of three racks were frozen for 4 s. Records were `saved` meanwhile, and were lost with the third rack.

**Cause.** After 1.5 s without a copy in a second rack, a writer took two hosts of its own. A dump's census and the mending of a record's packs counted only hosts.

**Fix.** One function, `saving_domains`, says which two copies make a blob saved, from the configuration and the retirements alone. Writers, the mender, dumps, the room that admission counts and the alarm
`cannot_save` all use it. The two waits are gone, and so is the extra swap before a page in one rack was named. If the data hosts of only one rack are left, the control hosts take the second copies,
as they already did for the last data host. Repair still settles for its own rack, which is better than one copy.

Telling the client that a record is in one rack was not built: it could do nothing about it.

**Tests.** `test_a_record_that_is_saved_in_a_stall_of_other_racks_reads_without_its_own`, the scenario `ADumpIsNotSavedWithinOneRack`, and `racks_test.cpp`. The tests that asserted saving in the last rack now assert two racks,
and the simulator's checker has lost its excuse.

**Cost.** With storage nodes in only two racks, nothing is saved while one is out. No new leader can open the log then, so reading may wait too, and the simulator no longer demands it. With data hosts in only two, samples then land on the log's disks, and dumps can wait for the rack.
The room that admission counts leaves out the roomiest rack, where it left out the roomiest host: a third of what is free with three racks, and a tenth with ten. The disks can still be filled.
