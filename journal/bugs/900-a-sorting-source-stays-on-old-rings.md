# A source that uses `screen` and `put` loses every sample after `down` and `up`

Status: fixed

**Found by** a model that wrote none of the code, testing links.

**How it showed.** After a restart of the cluster, every record lacked all of that source's samples. Its `check()` succeeded, and the library said that a readout node was reading them.

**Cause.** Only `write` and `skip` moved the writer to new rings. They did so before they called `screen`, and not in it.

**Fix.** `screen`, which every sample passes, moves the writer. It first has the source put what it still holds, so that nothing enters rings which have not judged it.
Pluck's own link process uses the two steps too, but on fixed rings, so it was not affected.

**Test.** `RingWriterTest.ASourceThatScreensAndPutsMovesToNewRings`, and a mutation.

**Cost.** Sources must be linked again. The link process tests one more pointer for each packet, which was not measured.
