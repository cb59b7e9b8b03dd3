# A trigger was saved on packs that had lost their copies

Status: fixed

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** A trigger was saved, and the disks with its pack were replaced. A second trigger inside the same window was then
`saved` and complete, on that pack, with no copy at all.

**Cause.** The planner shared any pack that was younger than the buffer, whatever had become of its nodes. Nothing looked at a pack again
between its storing and `saved`.

**Fix.** When `HolderWatch` doubts a storage node, the planner shares nothing that it had planned until then, and a trigger
that still waits is planned a second time (`SecondFetch`). That was the first fix. It left out a record that awaits its commit, and one whose samples
cannot be fetched again, and it caused [147](147-storage-restarts-take-promised-room.md).

Now every record passes the `SavedGate` after its commit. If a node with one of its packs has come into doubt, the `PackMender` has the nodes check
their copies, and copies a pack that has only one. `saved` and the answer to `run stop` wait for that. Waiting for repair was rejected: it takes 30 s, and one failure may cost a trigger 2 s.

If every node lacks a pack, which takes two failures, the trigger is `saved` and not complete. A first version also gave up after 60 s in which no copy
could be made, so that the run could be stopped. That said `saved` without evidence, so the wait now lasts until a holder is back or retired, or there is room.

A host that dies without a word is doubted only after one to two seconds. What a new leader inherits is in [221](221-new-leader-says-saved-unchecked.md) and
[222](222-interim-record-trusted-by-a-new-process.md).

**Test.** `tests/cluster/test_copies_when_saved.py`.

**Cost.** Reasoned: the leader keeps each record's list of packs until its commit. After a storage node's death, the samples of the triggers that
are under way are stored once more, and the packs of the records that await their commit pass through the leader, 8 MiB at a time.
