# A cut-off host is written off for room that no write-off frees

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** Another program had filled one of three data disks, and another data host was cut off for 18 s. All 30 accepted triggers were saved without samples that the host still held, "since the disks were full". Decisions stayed `busy` all the same.

**Cause.** `WriteOffs` took any lack of room for room that the wait holds.

**Fix.** Each storage node says what room it would have if it held nothing. Samples are written off for room only if the nodes that answer could then save something.
To count the absent node at its last known room was rejected on paper: if that host is dead for good, the two others could fill up and nothing would ever end the wait.

**Cost.** Eight more bytes in each storage node's state, in version 5 of the protocol. The evidence is an upper bound, so a write-off can still free less than is needed where Pluck itself holds more of the full disk than its reserve.

**Test.** `AbsentReadouts.AreNotWrittenOffForRoomThatAnotherProgramHasTaken`, with a mutation.
