# A resumed export lacks records, and says that it is finished

Status: fixed

Found by a model that wrote none of the code, and tested the clients.

**How it showed.** An export met a full disk while a dump was unsaved. Repeated, it had 6 of 306 records, said `finished`, and exited with 0.

**Cause.** The manifest named an awaited dump before the earlier files were listed, and the export resumed after that dump.

**Fix.** An export owes every number that no listed file spans. It is called finished only if [the account of trigger numbers](../readers-count-triggers.md) leaves none. A repeat also checks an export that says it is finished, and so mends those of 2f0afab.

**Test.** In tests/cluster/test_whole_answers.py, `test_an_export_that_died_with_a_dump_awaited_resumes_from_its_files`. It takes files off the manifest, in place of filling a disk.

**Cost.** An export with a filter reads the log outside its files a second time. If it is resumed while such a part is unreadable, it names that part as lost, though it may have rejected it before.
