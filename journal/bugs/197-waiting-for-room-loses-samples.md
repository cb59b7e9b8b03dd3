# A trigger that waits for its room loses samples

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes to the leader.

**How it showed.** Two data hosts and three control hosts, with a buffer of 4 s. One data host's storage node froze, and a trigger of 38 MB came whose window began 3.95 s ago. It was accepted a second later, and saved without its oldest samples. Before the fix of [59](059-accepted-before-room-is-allocated.md) it was complete. With two storage nodes a freeze of 1 s does the same, and in one of 1.8 s with a buffer of 1 s prompt triggers became `too_late`.

**Cause.** `Judge::judge` holds a decision until the nodes report its room, and claims nothing meanwhile (`trigger/intake/judge.cpp`, `awaits_room`). A silent node counts in `StorageView::assured` for a second, and while storage or etcd stalls no report comes at all. The client's later decisions wait too.

**Fix.** The wait ends after 0.3 s, which is within the rings' margin. If any storage node answers, the trigger is then taken on the last reports. If none
does, it is `busy`. Taking it in that case too was tried first, and brought bug 59 back for disks that are filled during a stall.

**Test.** The first in `test_triggers_that_wait_for_room.py`.

**Cost.** While all storage nodes are silent, a trigger that more than doubles the need is `busy` sooner than before. It left [242](242-silent-nodes-disk-is-filled.md), [248](248-waits-for-room-add-up.md) and [258](258-no-room-allocated-while-etcd-stalls.md).
