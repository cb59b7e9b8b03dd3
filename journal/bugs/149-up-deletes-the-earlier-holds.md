# After an install, the `up` that `down` advises deletes the held samples of 2fe2898

Status: fixed

**Found by** a model that wrote none of the code, testing the upgrade.

**How it showed.** A cluster of 2fe2898 held the samples of an accepted trigger, its readout node died, and the new
program was installed. `down` refused: "those samples stay; `pluck up` starts dead nodes". `up` exited 0, and the record
listed its samples as `overwritten`. With the old program's `up` it was complete. The same advice loses the samples of a
killed cluster of 88ce916.

**Cause.** `hold_memory_format` is part of the hold file's name (`ring/layout.cpp:95`), and `remove_unused_siblings`
(`ring/ring_files.cpp:225`) deletes other hold files without a look at their claims. The nodes of 2fe2898 do not refuse
the new readout node.

**Fix.** `up`, before it starts anything, and the readout node itself refuse while another file of claims beside their own has claims, or
cannot be read. They say to start the cluster as it was, or to give `down --force`. The same holds after a change of the credentials or of the
hold's size. Rings of another layout are likewise no longer deleted while any claims lie beside them, since a UDP link of this version
would have removed the rings of 2fe2898.

**Test.** `test_up_keeps_claims.py`. Its first test needs `PLUCK_EARLIER_BINARY`, and passed with 2fe2898. The second stands in for it with a renamed file.

**Cost.** A cluster that was killed with claims, and whose folder was then deleted, needs `pluck down --force` before it starts anew.
