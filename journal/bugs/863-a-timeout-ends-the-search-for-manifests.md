# A dump is saved without the samples of a disk that is only late

Status: fixed

**Found by** a model that wrote none of the code, which tested dumps, and by another that followed its leads.

**How it showed.** A restarted writer listed 4.5 s as `overwritten` while the disk that had them was paused. A retired node that started 15 s late had the same effect.

**Cause.** The search for earlier manifests ended after 10 s, once the two usual nodes had answered. It also ended at a count of manifests, which two writers can both reach. Whether to search at all was guessed from the age of the rings, which [had been wrong before](661-a-second-dump-hides-what-was-written.md).

**Fix.** Only the word of every node that is not drained ends a search. A share whose samples are all found needs no end of it. A share counts as new only if the same memory had earlier orders without it. The alarm names the node that is awaited.

Searching for every share was rejected: with one storage node dead, any dump that begins before the buffer would have waited for it.

**Test.** `Dump.ARestartedWriterWaitsForAnyDiskThatMayHaveItsManifests` and `Dump.WaitsAfterAPowerCutForARetiredNodeThatHasNotPassedItOn`.

**Cost.** If a data host lost its memory during a dump, and so left a gap, the dump is saved only once every storage node has answered, or is retired and drained.
