# The inline shard costs `wide` its 450 kHz

Status: open

**Found by** [a comparison on a quiet machine](../the-sharded-leader-on-a-quiet-machine.md), which has the figures.

**Cause.** With fewer than eight readout hosts the one shard runs on the sequencing thread, which then pays for its queues too.

**Fix.** Commit 44f78084 gives that shard a thread, and held the rate in three trials of three. It changes how nearly every cluster test runs, and has been through none of them. The waits at low rates are not measured with it.

**Test.** None: speed is checked by benchmarks.
