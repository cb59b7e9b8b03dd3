# An export that is resumed after a restore keeps the abandoned history's live time

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A backup was taken with run 1 open. The run was stopped and exported, the backup was restored, and the run took
three more triggers and was stopped. The repeated export exited with 0. Its first file said `"open":false` with 0.85 s live, and
its second file and the manifest 3.3 s. `release` passed.

**Cause.** `show_history` compares records only, since `livetime` is a remark (`export/hdf5_comparer.cpp:34`), and
`check_livetime_is_no_worse` (`export/export.cpp:125`) refuses only if the log knows less. The fix of bug 144 looks only at
exports that list lost pages.

**Fix.** An export of another history is not resumed if its manifest has a final live time that the log contradicts. Fields that only a later release writes are left out of the comparison.

**Test.** `test_a_resumed_export_has_one_historys_live_time.py`.

**Cost.** Such a run must be exported to a new folder.
