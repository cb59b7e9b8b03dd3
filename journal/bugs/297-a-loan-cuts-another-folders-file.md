# A loan cuts the file of that name in another folder

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [278](278-restart-loses-lent-room.md), which caused it.

**How it showed.** A backup that was made on full disks was restored, and the cluster came up with 6 MiB free. The later folders were then moved back under the running nodes, which refused them. 10 s after room was freed, both nodes cut the refused folders' segments to the lengths that they had in the backup. A saved record and the last log pages were gone for good. At e1a426f the folders stay as they are.

**Cause.** `Loans` knew a file by its name and a size. `Loans::take_back` (`storage/loans.cpp`) shortened whatever had that name, without a look at the `SwapGuard`, the refusal or the bytes.

**Fix.** A loan notes its file's inode and time of birth. `take_back` opens the file, and cuts through that descriptor only if it is that file and all of its rest is zeros, which also covers a file that was overwritten in place. Otherwise the loan ends. An append had the same mistake, since it may write into the middle of a lent file: it now compares the identity first. That look is by name, just before the file is opened, and does not see a file that was overwritten in place. [298](298-refused-folders-lent-files-are-cut.md) is not covered: there the file is the lent one, and only zeros go.

**Test.** `test_a_loan_cuts_no_other_folders_file.py`, and `tests/unit/storage/loans_test.cpp`.

**Cost.** Reasoned: one `statx` for each loan and each append to one. Each cut reads the rest of the file, up to 64 MiB, unless the filesystem knows that it was never written. Disks that were never full have no loans.
