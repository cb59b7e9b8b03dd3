# Promised samples are given up for a type that empty disks would refuse too

Status: fixed

**Found by** a model that wrote none of the code, reading how write-offs use the menu's rooms.

**How it showed.** The shares left other types less room than any trigger needs, and such a type kept asking. A readout node was cut
off for 40 s, and its promised samples were given up, although that could let no trigger in.

**Cause.** The test of whether freeing would help looked at the whole disks, and not at the refused type's part of them.

**Fix.** A type's refusals count only if its part of empty disks would have taken the record.

**Test.** `Menus.ACommonRoomThatEmptyDisksWouldLackCostsNoPromisedSamples`, with a mutation.

**Cost.** None.
