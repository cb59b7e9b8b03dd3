# `saved` waits for one disk that fails its reads

Status: fixed

**Found by** a model that wrote none of the code, running simulator seeds beyond those of CI. It has not been tried on real processes.

**How it showed.** In 2 of 3,000 seeds one storage disk failed reads for 8 s, and nothing else was wrong. One trigger was `accepted` at once, and
heard `saved` only when the fault ended. One failure may cost 2 s. Nothing was lost.

**Cause.** `PackMender` came with the fix of [6](006-saved-on-lost-shared-packs.md). Its search for copies passed over silent nodes, but waited up to 30 s for one that
kept answering "later".

**Fix.** Once one node has shown its copy, that search waits half a second for the others. The leader then copies the pack from the one.

**Test.** `TheSearchForCopiesAtHandDoesNotWaitForADiskWhoseReadsHang`. Both seeds passed after the fix, with nothing else changed.

**Cost.** A node that is merely slow to read may cost a needless third copy of a pack in doubt.
