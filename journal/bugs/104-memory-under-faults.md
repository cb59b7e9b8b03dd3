# etcd's leader grew for as long as other members kept rejoining

Status: fixed

**Found by** the soak, whose rule for flat memory etcd and the trigger nodes failed in some runs. A model that fixed bugs in storage measured it.

**How it showed.** All figures are private memory in MB, from single runs on a shared machine at load averages of 25 to 90.

| Trial | Memory |
|---|---|
| `etcd-1` and `etcd-2` are killed in turn every 10 s for 500 s, at 300 Hz | `etcd-0` rose steadily from 39 to 55 in the last 360 s, and had 37 to 39 from 20 s after the last kill |
| 24 stalls of 8 s at 20 kHz in 12 minutes: of all builders, all storage nodes, two etcd members or a readout node, with 8 pauses of the leader | Standbys: 7 at first, up to 45 in a stall, and 8 to 16 after each, with no trend after the fourth. The leader: 17 at first, up to 101 in a stall, and 18 to 38 after each, likewise, and 22 at the end. |

So the trigger nodes hold the unsaved triggers during a stall, which admission bounds, and give that back. Two soaks had seen a leader at 139 where the rule allows 108.
That was not reproduced here, at a twentieth of their spills' rate. etcd grew without bound, by about 3 MB a minute.

**Cause.** etcd skips compacting its log while it has lately sent a snapshot, as it does to each member that rejoins. That reason is from memory of its source. It fits the heap profile in
[Flat memory](../memory.md), and the fall once the kills ended.

**Fix.** An etcd node replaces its member once that has grown by 128 MiB, in a turn of its own ([290](290-all-etcd-members-are-wiped-at-once.md)), and only while both others vote and are well. Members always start empty, so this is an ordinary
restart. Making a rejoining member wait for a compaction was rejected: it would leave two members for half a minute or more.

**Test.** `EtcdNode.AMemberThatHasGrownIsReplacedOnlyWhileBothOthersServe`, on a simulated etcd. A real one would need most of an hour of kills to get there, which was not run.

**Cost.** Reasoned: while members keep rejoining, commits stall about once an hour as for the loss of a member. If another dies just then, etcd is founded anew.
