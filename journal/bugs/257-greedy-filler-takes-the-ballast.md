# A program that kept writing took the room of accepted triggers

Status: fixed

**Found by** a model that wrote none of the code, checking what clients were told under faults.

**How it showed.** A program filled the ext4 disks, and tried again every 10 to 100 ms. About half of the accepted triggers were never saved, and `run stop` waited.

**Cause.** A node freed blocks of its ballast, synced that, and then wrote. The other program took them in between.

**Fix.** That of [119](119-accepted-triggers-wait-on-full-disks.md): the ballast's files become segments, so their blocks are never free.

**Test.** `tests/cluster/test_greedy_filler.py`.

**Cost.** As for 119.
