# The second of two overlapping dumps lacks samples that the first has

Status: fixed

**Found by** a model that wrote none of the code, which tested dumps.

**How it showed.** A readout node died, and a second dump of the same time followed. Of one link the first had 54,344 samples, and the second none.

**Cause.** The leader asked whether any dump that was still open had been ordered from the node. Records are logged one at a time, so after the first none had, and the stand-in's report was replaced by one of nothing.

**Fix.** The volume remembers its nodes, and each of its dumps logs all of them.

**Test.** `Dumps.ThatJoinAfterAWritersDeathHaveWhatItHadStored`. The simulator now also looks at all disks for every gap of a dump (`tests/sim/stored_samples.h`), and no fault excuses one whose samples are there.

**Cost.** None.
