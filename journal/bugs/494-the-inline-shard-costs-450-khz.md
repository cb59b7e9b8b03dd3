# The inline shard costs `wide` its 450 kHz

Status: fixed

**Found by** [a comparison on a quiet machine](../the-sharded-leader-on-a-quiet-machine.md), which has the figures.

**Cause.** With fewer than eight readout hosts the one shard runs on the sequencing thread, which then pays for its queues too.

**Fix.** That shard has a thread if the node has eight cores, which held the rate in three trials of three. [Later figures](../a-leaner-sequencer.md) include the waits at a low rate.

**Test.** None: speed is checked by benchmarks.
