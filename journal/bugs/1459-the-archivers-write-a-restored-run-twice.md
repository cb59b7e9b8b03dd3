# After a restore, the archivers write a run again that 2f0afab archived by hand

Status: open

**Found by** a model that wrote none of the code, trying to break the fix of bug 1242.

**How it shows.** A backup was made while a run's volumes waited. Release 2f0afab then archived the run by hand, as one volume. After the upgrade and a restore with `[archive]`, the later volumes were written beside it, and `runs --archive` counted 356 of 200 records.
`get`, `list` and `verify` are right.

**Cause.** Only the command has `is_cut_otherwise`. The archivers write what the log lists, and the summary adds up volumes whose triggers overlap.

**Not tried.** The leader frees a volume only for a report of that very volume (S9), so the archivers cannot leave the later ones out without a change to that rule.

**Test.** `test_nor_do_the_archivers_write_that_one_twice` is expected to fail.
