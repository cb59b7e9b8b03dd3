# A saved dump's ballast keeps a filled disk full

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [876](876-another-program-takes-a-dumps-room.md), which caused it.

**How it showed.** Another program nearly filled the disk during a dump. After the dump its ballast stayed, and every trigger was refused, though over a third of the disk held no data.

**Cause.** A node gave nothing back on a filled disk, since the other program might take it. That had cost a few megabytes, and now cost what compression had saved of a dump.

**Fix.** It gives back what is far beyond the need of the leader's last 32 requests. One request would not do, since a new leader asks for nothing at first.
A new leader on filled disks also asked for only the room that was left, so it now says how much it has promised.

**Cost.** Up to four times the need stays allocated. While the disks cannot assure what is promised, repair leaves all of that free on each node.

**Test.** `KeptRoom.OnFilledDisksOutlastsATakeoverButNotTheNeed`, and the end of `test_another_program_leaves_a_dump_its_room`.
