# A cut-off host is written off for room that no write-off frees

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** Another program had filled one of three data disks, and another data host was cut off for 18 s. All 30 accepted triggers were saved without samples that the host still held, "since the disks were full". Decisions stayed `busy` all the same.

The same finder then had 31 of 31 given up on nearly empty disks, because one large trigger was refused, once.

**Cause.** `WriteOffs` went by the cause of dead time, which is a guess for live time and no evidence. It showed neither that the wait held the room, nor that other data was being lost.

**Fix.** Each storage node says what room it would have if it held nothing. Samples are written off for room only if the nodes that answer could then save something. And the disks must be full, or have refused all that came over 5 s.
To count the absent node at its last known room was rejected on paper: if that host is dead for good, the two others could fill up and nothing would ever end the wait.

**Cost.** Where small triggers would still fit but none come, large ones are refused for 10 s before a write-off, not 5. Eight more bytes in each storage node's state, in version 5 of the protocol. The evidence is an upper bound, so a write-off can still free less than is needed where Pluck itself holds more of the full disk than its reserve.

**Kept.** A model that tried to break this had two large triggers refused 6 s apart, with none taken between, and so 31 waiting ones written off on nearly empty disks. One of those was as large, and its room was what the new ones lacked.
That is the trade that R4 makes, since a dead host would otherwise stop such a stream for good. Only the message changed, which had called the disks full.

**Test.** `AbsentReadouts.AreNotWrittenOffForRoomThatAnotherProgramHasTaken` and `AreWrittenOffForLargeTriggersOnlyOnceTheseKeepBeingRefused`, each with a mutation.
