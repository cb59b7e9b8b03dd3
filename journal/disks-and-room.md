# Disks that are not there, and room that cannot be used

## An unmounted disk looked like a wiped one

A wiped folder must be refilled with no command, so nothing inside the folder can tell the two apart. The mark has to be
outside it, on the host.

| Option | Why not |
|---|---|
| Hold the folder open, or lock it | It keeps the disk from being unmounted, and says nothing at the next start |
| Note the filesystem's identity | A replaced disk would need a command, and device numbers change at a reboot |
| Note the mount point from the kernel's list | systemd binds a service's folders onto themselves, so `check` outside the service would disagree |
| **Note the topmost folder with the same device** | Chosen. It costs two `stat` calls for each request to the disk. |

The note cannot help at the very first start, nor if `DIR` is on the missing disk too. Then `/etc/fstab` is asked. It is not asked
once there is a note, or a line that is added ahead of a move would take a working node out. A disk that is in neither leaves no
trace on the host, and identities keep the cluster that then begins from deleting the real one's runs. Before this,
`pluck check` found no fault in `test_first_mount.py`.

## A hung or missing disk

Telling readers, writers and partners "my copies do not count" would have been a new outcome in each of them. They all
know what to do about a frozen node, so the node goes silent instead (`outage_gate.h`). Its repair must stop too: a node
that asks about a blob becomes the partner for it again. The price is that one read which hangs for good takes the whole node out.

## Two nodes on one disk

Failure domains could have followed the disks that nodes report. But a writer that has never heard from a dead node
cannot know whether there is a second disk, and must either stall the demo or count one disk twice. The nodes of a host
know, from each other's notes, so they settle it and placing stays as it was.

## Room

Admission counted what the best placing could store, but writers choose by speed. With disks of 200, 32 and 32 MiB, a
trigger for 51 MB of random samples was accepted and not saved in 20 s. Steering copies to the roomiest node would tie
placing to admission, and send half of all bytes to one disk. So admission counts what the worst placing stores. Three equal
disks now admit two thirds as many unsaved bytes at once, and still fill to the end.

## Filesystems that something else fills

| Tried | Result |
|---|---|
| Delete a 256 KiB file of ballast for a page, as before | With a filler every 10 ms, 20 pauses and resumes did not go through |
| Shrink the ballast by one write | That passes. It failed at the first command on ext4 once root had taken its reserved blocks, since freed blocks go to that reserve. |
| Also rename empty files that own 32 KiB | Both pass, and the files hold inodes too |

Packs were refused once half of the reserve was gone, whoever had taken it. Twenty small accepted triggers stayed unsaved
with 4 MiB free. They now get half of what is left, and 1 MiB of ballast.

## Promised room

Beyond that 1 MiB they still waited: of twelve accepted triggers of 1 MB, the first or second was already unsaved after 40 s
(`test_promised_room.py`, without its wait for the allocation). Giving up their samples would let the run stop, but breaks a promise.

| Option | Verdict, on paper |
|---|---|
| A fixed ballast for all that the hold areas can keep | It needs no message, but an idle demo would hold three times its hold areas on disk |
| Accept only what is allocated already | The first large trigger would be `busy` on empty disks |
| Preallocated files that become segments by a change of name | It survives root's reserve too. But the writer would have to move appends between files of a fixed size, and count what is left in each. |
| **One ballast file that follows the need** | Chosen. It reuses the shrinking by one write. |

The leader claims three times the need whenever that passes half of the claim, and lowers it after 5 s, so changes are few.
A node measures its disk at each change, and after writing a quarter of what it keeps. Under a steady load the leader thus hears
of a full disk before it has promised more than is allocated. With 150 hosts each keeps about a 70th of the claim.

At first each change of the claim went to every node, and a burst on the simulated full detector cost the leader 3.3 messages a trigger, against 1.9.
A node's amount is now rounded up to a power of two, and only a change of that is sent at once: 2.3.

Three cases are left, and in each the triggers wait with their samples. A burst can outrun the allocation only if every disk that
could take it is filled at a stroke in the same quarter second, since a program that merely writes must first get through the reserve. Root's reserve
needs a data disk with reserved blocks, a filler that runs as root, and one so fast, or a cluster so stalled, that triggers are still unsaved
when the node's own reserve is gone. That did not seem worth the third option. And ZFS offers no way to own blocks before writing them.

The allocation has a price for neighbours. Three test clusters once refused all triggers with "storage is full" for their first two seconds, on a
filesystem with about 50 GB free, and all began to accept within the same 60 ms. At that moment a `wide` cluster on the same filesystem was due to end a run
that had held a window of 5 s: 5.85 GB, claimed three times over on each of three nodes, is 53 GB. Free space was not recorded, so this rests on the
times and the sum. A claim need never exceed the hold areas by much, which would halve that case. It has not been built.

## Retiring

A retirement is refused unless the nodes at work can commit it and go on. That does not help if another node dies
afterwards, so `reinstate` lets the retired node take pages before the commit. That broke the rule that a search for the
log's end may skip a retired node: the dead node returns without knowing, and the third may have been wiped. So it is allowed only
with two nodes left, and in that case the search counts the retired nodes as a witness.

## Against 88ce916

Of the first 17 tests in `test_mounts.py`, `test_room.py` and `test_spare_storage.py`, 16 failed there. The one of renamed
segments passed: renaming costs only a repair, and the manual's warning was too strong.
