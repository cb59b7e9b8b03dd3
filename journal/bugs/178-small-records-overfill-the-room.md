# Admission counts no padding and no log

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** 4,200 triggers with 0.2 MB of samples in all were sent ahead of their windows, 2 ms apart, and all were accepted. With a quota of 18 MiB they took 8.1 MB on each node. With 6 MiB, 1,150 were not saved and `run stop` waited. If they ripen within 0.4 s they take 0.6 MB. There was no fault. 2fe2898 does the same.

**Cause.** `DiskRoom::need` (`trigger/admission/disk_room.cpp`) counts samples only. Each job's pack and each page of the log is written in whole blocks of 4 KiB, which is about 1 MB a second on each node however little is in them, and triggers may be sent 10 s ahead.

**Fix.** `Overhead` adds to the need a block for a page, and one for each readout host's pack, for each tick of the job interval in which an accepted trigger is yet to ripen, and 128 bytes for each such trigger. Ripe triggers were left out, which was [a mistake](216-late-link-overfills-the-room.md). A least size for the reserve was rejected, since no size suits every number of hosts.

**Test.** `test_room_for_many_small_records.py`.

**Cost.** Reasoned: a look-up in a map for each trigger that is sent ahead of its window. On small disks such triggers are `busy` sooner.
