# An export that was made while two disks were away is refused once they are back

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After a crash two folders were away, and the open run was exported with gaps and the advice to repeat the
command if the data came back. With the folders back the run verified, but the repeat failed: "its attribute complete is not that
of the stored run". After a `down` instead of the crash, the repeat filled the gaps.

**Cause.** Such an export has no place in the log, so `show_history` compares its files (`export/export.cpp:106`), and takes their
listed losses for a difference.

**Fix.** A file with losses is compared for what it has: its lost records are skipped, and its missing samples stand for any. Once
that has shown it to be of this history, it is written again as after any return of data. The first try wrote such a file again
without a comparison, and an existing test showed that this replaces the file of an abandoned history.

**Test.** `test_readers_of_a_lost_end.py`.

**Cost.** None.
