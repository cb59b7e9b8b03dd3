# A message that is only queued counts as a storage node's sign of life

Status: fixed

**Found by** a model that wrote none of the code, in a trace of [1480](1480-a-challenger-loses-every-swap.md).

**How it showed.** Two storage hosts were cut off from the leader at the same moment. It should doubt both after 1.1 s. It did so after up to 2.7 s, and up to 1.3 s apart.
Records wait from the first doubt, and the leader gives way only after the second. A host that loses its power would be trusted for as much longer, with records called `saved` on it. That was not shown.

**Cause.** A send queue that has shrunk since the last round counts as life, since a heartbeat may wait behind large blobs. But small messages stay in that queue until their step ends, and the kernel then takes them whatever has become of the node.
So a third copy that was sent in the step of a round began the silence anew, and third copies go on until a node has been silent for a second. The simulator's connections take messages at once, and could not show it.

**Fix.** Only a backlog of 64 KiB or more counts. So much is offered to the kernel at once, and a few such writes fill the socket of a node that is gone.

**Test.** `SignsOfLife.AMessageThatTheKernelTakesAfterItsStepIsNone`.
