# A restarted readout process lists gaps over a dump's stored samples

Status: fixed

**Found by** a model that wrote none of the code, which tested the clients and the latest fixes to dumps.

**How it showed.** The process restarted while trigger and storage nodes were paused for 7 s. Then 3 s that had two copies were saved as `overwritten`. With the host's clock set back, it was all of the dump so far.

**Cause.** While it searched for its manifests, a writer wrote again all that the buffer had at the process's start, by the host's clock. When the order came, those samples had left the ring, and their gaps hid the packs.

**Fix.** The standing orders say what is written, and a search leaves that out. What else is in doubt now follows from the rings' own timestamps at each new order, and from no clock.

**Test.** `Dump.ARestartedWriterListsNoGapOverWhatItHasYetToFind`. The same tester found that a reboot with the clock behind spared the search altogether. [863](863-a-timeout-ends-the-search-for-manifests.md) had removed that guess.

**Cost.** A field in version 5 of the standing orders. Those of version 4 are still read.
