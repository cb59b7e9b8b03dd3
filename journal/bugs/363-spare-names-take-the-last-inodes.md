# On tmpfs the spare names take the last inodes

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [352](352-full-folder-costs-the-promised-room.md), which caused it.

**How it showed.** With 2,400 files in a folder on tmpfs and 75 free inodes, 1 to 4 were left after a start, and every trigger was `busy`, in 3 runs of 3.

**Cause.** The node looked at the free inodes once, and then made up to 1,024 links, each of which takes one there.

**Fix.** It makes no more at a time than there are inodes to spare. Three nodes on one tmpfs then still spent the same inodes, in 3 of 8 starts, so it is also at most eight. The finder also saw that a refused folder gets spare names. They hold no data, and the manual now says that its data is left alone.

**Test.** `test_spare_names_leave_inodes.py`.

**Cost.** None is known.
