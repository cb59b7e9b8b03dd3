# A stall of all storage refuses every trigger in live time

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** A trigger of 1 MB came every 20 ms, and all storage nodes froze for 1.8 s. Every trigger of 1.6 s was `busy`, and `livetime` had none of it as dead. 2fe2898 saves them all.

**Cause.** A trigger whose room the nodes do not allocate in time is refused ([59](059-accepted-before-room-is-allocated.md)). That counted as `large_backlog`, whatever its size.

**Fix.** While a trigger like the last one taken would be refused for this, the cluster is busy everywhere, and the time is dead as `backlog`. It counts from when the first such trigger began to wait. The refusals stay, since nothing shows that a silent node still has the room.

**Test.** `test_a_stall_of_all_storage_refuses_no_triggers_in_live_time.py`.

**Cost.** None.
