# After an install, the `up` that `down` advises deletes the held samples of 2fe2898

Status: open

**Found by** a model that wrote none of the code, testing the upgrade.

**How it showed.** A cluster of 2fe2898 held the samples of an accepted trigger, its readout node died, and the new
program was installed. `down` refused: "those samples stay; `pluck up` starts dead nodes". `up` exited 0, and the record
listed its samples as `overwritten`. With the old program's `up` it was complete. The same advice loses the samples of a
killed cluster of 88ce916.

**Cause.** `hold_memory_format` is part of the hold file's name (`ring/layout.cpp:95`), and `remove_unused_siblings`
(`ring/ring_files.cpp:225`) deletes other hold files without a look at their claims. The nodes of 2fe2898 do not refuse
the new readout node.

**Fix.** Not tried yet. Suggested: `up` and the readout node refuse to remove a hold file that has claims, and they and
`down` say that the earlier program must save them.

**Test.** Expected to fail: `test_up_keeps_the_holds_of_the_earlier_release.py`, which needs `PLUCK_EARLIER_BINARY`.
