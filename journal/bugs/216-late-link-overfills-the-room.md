# Triggers that wait for a late link overfill the room

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes.

**How it showed.** One link was 8 s behind, which is allowed. Tiny triggers came on time, 2 ms apart, until a quota of 18 MiB was full. Of 7,530 that were
`accepted`, 1,884 were not saved, and the builders said that no storage node takes their packs. With 3 MB and 5 ms it was 190 of 496, and none without the lag.
It is the same at 4f80566. It takes a small quota, whose reserve is small too.

**Cause.** The fix of [178](178-small-records-overfill-the-room.md) counts padding and log only for triggers that are not yet ripe (`trigger/admission/overhead.cpp`).
Those that wait for a lagging link are ripe, but are stored one by one as it gets to them, each with a block for its pack and one for its page.

**Fix.** Every trigger's padding and log count until it is saved, by the tick in which its window ends. To add the known lag to its ripening time was rejected, since a lag may begin after the trigger is accepted.

**Test.** `test_triggers_on_a_late_link_have_room.py`.

**Cost.** Reasoned: two look-ups in a hash map for each trigger. Within some tens of MB of the end of the disks, a backlog of tiny triggers is `busy` sooner than it need be.
