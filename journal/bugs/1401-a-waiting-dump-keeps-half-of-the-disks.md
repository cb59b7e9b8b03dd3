# A waiting dump keeps only half of the disks

Status: open

**Found by** the model that fixed [1280](1280-a-waiting-dump-loses-its-room.md), as what that fix leaves. The manual had it as a limit, though a design could avoid it.

**How it showed.** The disks had room for 44 MB, and a dump of 40 MB was accepted. One of 16 MB on another module was `busy`. The first dump's readout node was frozen, and once it was awaited the second was accepted.
So the same room was promised twice. By reading, the first dump keeps its samples when its node returns, and waits until there is room.

**Cause.** `DumpAdmission::most_for_awaited` sets aside at most half of the disks for nodes that are awaited, so that a dead host cannot stop data taking.

**Fix.** Not tried. Without that bound, a dead host's share makes all triggers `busy` on nearly empty disks, and then has them written off, which was bug 1005.
That loses samples, where this costs a wait. [Counting it in full against new dumps alone](../the-menu.md#bug-1401) has the same fault.

**Test.** `test_a_waiting_dump_keeps_more_than_half_of_the_disks` is expected to fail.
