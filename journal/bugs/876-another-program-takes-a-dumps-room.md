# Another program takes an accepted dump's room

Status: open

**Found by** a model that wrote none of the code, which tested dumps.

**How it showed.** It kept all disks full during the window, and the dump had `overwritten` gaps.

**Cause.** Admission only counts a dump's room. Nothing allocates it, as is done for ordinary triggers.

**Fix.** None was tried. The storage nodes would have to allocate up to terabytes before `accepted`, while the writers begin at once.

**Test.** `test_another_program_leaves_a_dump_its_room`, which is expected to fail. It showed in one of two runs, probably since so small a dump can fit the room that the nodes have allocated anyway.
