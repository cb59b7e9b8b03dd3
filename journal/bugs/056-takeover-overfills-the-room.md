# A takeover stored a record twice in room that was set aside once

Status: open

One takeover is fixed. Several, within the saving of the same records on nearly full disks, are not.

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** The leader was killed when two thirds of a record of 208 MB were stored, in 280 MB of room. The record was never saved, and the run could not stop.

**Cause.** A new leader fetches every unsaved trigger afresh. Its predecessor's packs stay until the run is released, and admission had counted the samples once.

**Fix.** Admission sets aside room for all unsaved samples twice. That also covers a builder that falls silent and whose jobs are done again. The record above is now `busy`.

No multiple covers every number of takeovers. That needs either storage nodes that delete single packs, which they cannot do safely in shared segments, or a log of finished jobs that a new leader takes over. Neither was attempted. Until then such triggers keep their samples and wait for room.

**Test.** `test_room_under_faults.py::test_a_new_leader_has_room_to_store_a_record_again`, and `OnTightDisksAllThatIsAcceptedIsSavedWhateverGoesOn` in the simulator. `test_a_third_leader_has_room_to_store_a_record_again` is expected to fail. Its cluster has one readout node, so no leader can log an interim record, which would spare the next one the storing.

**Cost.** Availability: near the end of the disks, the unsaved triggers may take half of the room that is left, where they could take all. The disks still fill as far as before, in smaller steps.
