# One takeover on filled disks leaves accepted triggers unsaved

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** Triggers of 192 MB were accepted, another program filled the disks, and the leader was killed once it had stored them, while they waited for a link. Not all were saved.

**Cause.** Admission sets room aside for storing the samples twice, but the nodes allocate only one and a half times the need.

**Fix.** That of [56](056-takeover-overfills-the-room.md): on filled disks room is short, so the new leader uses its predecessor's packs. To allocate twice the need would take more from the filesystem's other users, and still not do for a second takeover.

**Test.** `test_filled_disks_beside_other_faults.py::test_through_one_takeover`.

**Cost.** None of its own.
