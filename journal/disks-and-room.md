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

The note cannot help at the very first start, nor if `DIR` is on the missing disk too. Identities keep the cluster that
then begins from deleting the real one's runs.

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
with 4 MiB free. They now get half of what is left, and 1 MiB of ballast. Beyond that they wait. Giving up their samples
would let the run stop, but breaks a promise for a fault that deleting one file cures. A ballast of the whole reserve
would cover more, at 512 MiB in every demo's folder.

## Retiring

A retirement is refused unless the nodes at work can commit it and go on. That does not help if another node dies
afterwards, so `reinstate` lets the retired node take pages before the commit. That broke the rule that a search for the
log's end may skip a retired node: the dead node returns without knowing, and the third may have been wiped. So it is allowed only
with two nodes left, and in that case the search counts the retired nodes as a witness.

## Against 88ce916

Of the first 17 tests in `test_mounts.py`, `test_room.py` and `test_spare_storage.py`, 16 failed there. The one of renamed
segments passed: renaming costs only a repair, and the manual's warning was too strong.
