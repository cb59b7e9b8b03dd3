# A waiting dump's room is given to later triggers

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** A dump was accepted, and its readout node was frozen for longer than the buffer. Triggers on other modules filled the disks. The node came back with the samples, and the dump was not saved in 30 s.

**Cause.** `DumpAdmission::owed` set nothing aside for a share whose node was awaited, since that room had once kept all triggers `busy` on nearly empty disks.

**Fix.** Such shares keep their room, up to half of what the disks that answer could hold. That room counts as full when the leader judges whether the wait costs other data, so a dead host still cannot stop data taking for good.

**Cost.** During the wait, triggers and further dumps are `busy` that much sooner, and so a write-off can come sooner. Shares that need over half of the disks can still lack the rest, which the manual lists as a limit.

**Test.** `test_a_dump_keeps_its_room_while_it_waits_for_a_readout_node`, and the scenario `OnTightDisksADumpKeepsItsRoomWhileItWaitsForAReadoutNode`. At first that passed without the fix, so it now checks the room that is left too.
