# An interim record names an earlier leader's lost packs, and the samples are let go

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [56](056-takeover-overfills-the-room.md), which caused it.

**How it showed.** Room was short, and an accepted record waited for one of two readout nodes. The leader had stored the other node's links. It was killed with both storage nodes, which came back without those packs. The new leader still had the samples claimed, but did not fetch them. The record was saved with them `lost`. With more room, and at e1a426f, they are all there. It takes the loss of both copies before the takeover.

**Cause.** `LeftPacks` takes packs unchecked, and only the final record passes `SecondFetch`. `Leader::on_planned` (`trigger/leader.cpp`) logged an interim record that named them, although their nodes had been in doubt since, and its commit ended the claims. When the final record was checked, the samples had left the buffer.

**Fix.** No interim record is logged with a pack that is in doubt, whoever stored it. The claims then last until the final record, whose packs are checked, and fetched again if they are lost.

That alone did not pass the test. The second fetch lacked the links that had been excluded meanwhile, so the first record was used, and the new packs were left out since they seemed to add nothing. Such a record now names the packs of both.

**Test.** `test_an_interim_record_names_no_lost_pack.py`.

**Cost.** Reasoned: the triggers that were under way when a storage node came into doubt keep their room in the hold areas for as long as they wait for a link, even if their packs are whole.
