# Another program takes an accepted dump's room

Status: fixed

**Found by** a model that wrote none of the code, which tested dumps.

**How it showed.** It kept all disks full during the window, and the dump had `overwritten` gaps.

**Cause.** Admission only counted a dump's room. Nothing allocated it, as is done for ordinary triggers.

**Fix.** What the open dumps still need is added to the room that the leader has the nodes allocate. The writers begin at once, since their oldest samples are about to go, but `accepted` waits for the nodes' word.
Until then ordinary triggers go on in what was allocated for them. A dump's second copies may use that room too, so it is saved while the disks stay full.

A node used to call its room allocated after trying for 0.5 s, which a large dump would always outlast. That timeout is gone. Ordinary triggers have their own, in the leader.

**Cost.** Each node allocates for the dump uncompressed, and with three nodes each allocates all of it. Other programs, and repair, go without that room while the dump is open. `accepted` comes later by the time that this takes, which was not measured for terabytes.
Disks that fill between a dump's number and its `accepted` can still leave gaps.

**Test.** `test_another_program_leaves_a_dump_its_room` now keeps the disks full until the dump is saved. The scenario `AnAcceptedDumpIsSavedWholeOnDisksThatSomethingElseHasFilled` fills disks that are slow to allocate, at the moment of `accepted`.
