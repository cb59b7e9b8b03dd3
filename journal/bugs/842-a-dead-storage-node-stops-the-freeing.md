# One dead storage node stops the freeing

Status: fixed

**Found by** models that wrote none of the code, which tried the known limits and failing disks.

**How it showed.** With one of three storage nodes or hosts dead, volumes were archived but never freed, and in the end every decision was `busy`. A read-only disk did the same with no alarm.

**Cause.** Deletions waited for the page that calls a volume archived to be on a third node, and a dead node counts until it is retired.

**What the third copy is for.** After two disks are lost, the rest of the log must still know where the deleted packs went.

| Option | Why not, or why |
|---|---|
| Go on without it after a timeout | A node that returns would delete its packs before it has any such page. |
| Let a host's note be the third witness | A note stops a start, but does not say where the packs are. All would hang on finding them after a salvage. |
| Put the third copy on one of the first two hosts | That does nothing for three nodes. With six, the returning host would delete while only two hosts had the page. |
| Give no orders to a node that lacks the page | A read-only disk would never be confirmed, and could not be drained. |
| **Let only those nodes delete that have the page** | A node's deletion matters only if that node survives, and then so does its page. |

**Fix.** After 1 s without a third copy the leader orders the deletion with `deletions_need`, the place of that very page. It is in the log's state, so later leaders repeat it. A node obeys the rest of such orders at once, and
their deletions once it has that page or a later one. The leader offers the page to the other nodes of the two hosts, which get no third copies, and lifts the condition when a later page is on three nodes.
The log's own pages are freed in the same way. The alarm for this wait is gone.

The first version of the simulator's checker asked whether the node had acknowledged the page. It failed, since a node may delete between the sync and the acknowledgement. It now looks at the disk.

**Test.** `test_freeing_with_a_node_out.py`, `Archiving.SmallDisksTakeAnyAmountWhileAStorageNodeIsDead` and `Archiving.ANodeThatLacksTheLogsWordDeletesNothingWhileOnlyTwoHaveIt`, which replaces the scenario of the old rule.
While the condition stands, the simulator checks it at each removal of a file.

**Cost.** A byte in each page and stamp. With a node out, each volume is freed 1 s later, and a node that can take no page also puts off a `release` until it can.
