# A takeover stored a record twice in room that was set aside once

Status: fixed

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** The leader was killed when two thirds of a record of 208 MB were stored, in 280 MB of room. The record was never saved, and the run could not stop.

**Cause.** A new leader fetches every unsaved trigger afresh. Its predecessor's packs stay until the run is released, and admission had counted the samples once.

**Fix.** First, admission was made to set aside room for all unsaved samples twice. That covers one takeover, and no multiple covers every number.

Now each builder also remembers what its latest packs hold (`StoredParts`). A new leader with less than four times the room that it needs asks the builders, leaves those samples out of its jobs, and names the old packs in the records (`LeftPacks`). It takes over samples only, never gaps, and none of a readout node that has not answered it or has used timestamps twice. A pack on a storage node that has been in doubt since is checked, as any other.

Two designs were rejected. Storage nodes cannot safely delete single packs from shared segments. A log of finished jobs would miss all that a leader stores while it cannot commit, which is just when it is replaced, and would take room of its own.

A builder that restarts forgets its packs, which is [240](240-builders-forget-their-packs.md).

**Test.** `test_room_under_faults.py::test_any_number_of_leaders_store_a_record_once`, and the one after it for packs that are gone. In the simulator `OnTightDisksTakeoversTakeNoRoom`, and its random trials on tight disks now replace the leader at any time.

**Cost.** Near the end of the disks, the unsaved triggers may take half of the room that is left, where they could take all. Reasoned: a builder copies each part's list of ranges and keeps about 5 MB of them, a takeover on such disks waits for the builders' answers, for 0.4 s at most, and there are two new messages.
