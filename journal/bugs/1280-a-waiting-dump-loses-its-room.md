# A waiting dump's room is given to later triggers

Status: open

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** A dump was accepted, and its readout node was frozen for longer than the buffer. Triggers on other modules filled the disks. The node came back with the samples, and the dump was not saved in 30 s.

**Cause.** `DumpAdmission::owed` sets nothing aside for a share whose node is awaited.

**Fix.** Not tried, for lack of time. To count such a share is one line, but `WriteOffs::shortage` assumes that no write-off frees what is set aside for dumps. As it stands, a dead host could then keep triggers `busy` for good.
If that room counted as a shortage, samples would be given up while the disks still had room for them.

**Test.** `test_a_dump_keeps_its_room_while_it_waits_for_a_readout_node` is expected to fail. It shows that the room is given back.
