# A refused dump writes off accepted samples for nothing

Status: fixed

**Found by** a model that wrote none of the code, recording clients' requests under faults.

**How it showed.** The disks had room for one dump. A readout node was frozen for 10 s during its window, and a second dump was refused as `busy`. The leader wrote the node off at once.
That cost an accepted trigger its samples, and the second dump stayed refused, since the first was still being written.

**Cause.** A dump counted as waiting as soon as one of its nodes was awaited, though its window or its other hosts kept it open anyway. And there was only one kind of write-off, which took the ordinary triggers along.

**Fix.** A refused dump leads to a write-off only if every open dump's window is over, and all its other shares have two copies. That write-off is of dumps alone.

**Test.** `AbsentReadouts.AreNotWrittenOffForDumpsThatWouldStayOpenAnyway`, and `AreWrittenOffOnceTheirDumpsKeepANewOneOut`, which now has an ordinary trigger too.

**Cost.** One field for each absent node.
