# Triggers that wait for a late link overfill the room

Status: open

**Found by** a model that wrote none of the code, trying the fixes.

**How it showed.** One link was 8 s behind, which is allowed. Tiny triggers came on time, 2 ms apart, until a quota of 18 MiB was full. Of 7,530 that were
`accepted`, 1,884 were not saved, and the builders said that no storage node takes their packs. With 3 MB and 5 ms it was 190 of 496, and none without the lag.
It is the same at 4f80566. It takes a small quota, whose reserve is small too.

**Cause.** The fix of [178](178-small-records-overfill-the-room.md) counts padding and log only for triggers that are not yet ripe (`trigger/admission/overhead.cpp:34`).
Those that wait for a lagging link are ripe, but are stored one by one as it gets to them, each with a block for its pack and one for its page.

**Fix.** Not tried yet. Suggested: count a trigger's overhead until its ripening time plus the longest lag that the leader knows of among its links.

**Test.** Expected to fail: `test_triggers_on_a_late_link_have_room.py`.
