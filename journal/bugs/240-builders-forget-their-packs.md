# Takeovers beside restarts of the builders overfill the room

Status: open

**Found by** the model that fixed [56](056-takeover-overfills-the-room.md), as what that fix leaves.

**How it showed.** A record that took nearly half of the room waited for a link. The builders were restarted and the leader was killed, twice. The record was stored a third time, and was not saved.

**Cause.** Only a builder's memory says what its packs hold until a record names them, and room is set aside for storing them twice. By reasoning, a new leader also stores again what a builder does not list within 0.4 s, what is beyond some 13,000 packs, and all of a readout node whose links have used timestamps twice.

**Fix.** Not tried. The leader could also log what the builders have told it, which would leave only the packs of the last moment. That needs a new kind of entry in pages, and takes room on the disks that are short of it. To set aside room three times would only move the limit by one takeover, and refuse more triggers. So no small fix is known.

**Test.** `test_room_under_faults.py` shows that the record waits with an alarm, and that `down` does not give up its samples.
`test_an_accepted_record_is_saved_however_often_it_is_stored` in `test_room_can_be_won_back.py` is expected to fail.
