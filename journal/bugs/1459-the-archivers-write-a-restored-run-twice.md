# After a restore, the archivers write a run again that 2f0afab archived by hand

Status: fixed

**Found by** a model that wrote none of the code, trying to break the fix of bug 1242.

**How it shows.** A backup was made while a run's volumes waited. Release 2f0afab then archived the run by hand, as one volume. After the upgrade and a restore with `[archive]`, the later volumes were written beside it, and `runs --archive` counted 356 of 200 records.
`get`, `list` and `verify` are right.

**Cause.** Only the command has `is_cut_otherwise`. The archivers write what the log lists, and the summary adds up volumes whose triggers overlap.

**Fix.** The summary leaves out a volume whose triggers an earlier one has.

The archivers still write those volumes. The leader frees a volume only for a report of that very volume (S9), and loosening that rule for the sake of some room was not worth a new way to lose data. A catalogue that adds up the manifests must do as the summary does.

**Test.** `test_nor_are_its_records_counted_twice_once_the_archivers_have_cut_it_up`, which was expected to fail.
