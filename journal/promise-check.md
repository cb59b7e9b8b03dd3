# An independent check of the promises

A model that wrote none of the product did this check, on a 32-core virtual machine that was shared with builds and tests.
The sections are in order of time. [The last section](#interim-records-coarse-claims-and-the-rice-codec) has the present state.

## The promises, and how a history breaks each

The names are those of `tests/cluster/checker/violation.py`. **Bold** checks were added here.

| Promise | A history breaks it if | Checked by |
|---|---|---|
| One record for each accepted trigger | an accepted decision has none or two, a record has no decision, or numbers skip | `one-record`, `no-stray`, `numbering`, `counts` |
| Exactly what was requested | key, time, window, **type** or modules differ; a sample is wrong, doubled or outside the window | `request`, `selection`, `shape`, `coverage`, `samples` |
| What is missing is listed with a reason | a sample is neither there nor listed, `complete` lies, or **a gap lacks the cause that it names** | `coverage`, `complete`, **`Excuses`** |
| A running readout node keeps accepted triggers' samples | **a sample that was in the buffer when `accepted` was heard is `overwritten`** | **`Excuses`** |
| Saved is on two disks, and never changes or goes | a read after `saved` lacks it or differs from another, also after a wipe; `verify` fails | `durable`, `immutable`, `verify` |
| Reproducible | `replay` differs from the records, or the cursor does not follow from the decisions | `replay`, `selection` |
| No silent drop | a line has no final event, or `accepted` has no `saved` | `answer`, `events`, `exit-status` |
| A retry gets the same trigger, however late | it gets another or a refusal, or a changed decision passes | `same-trigger`, `retry`, `reason` |
| A refusal gives the first reason that applies | `conflict` without a rival, `too_late` too soon, or **anything else for a first try that is too late** | `reason`, **`check_lateness`** |
| Numbers and the cursor move on acceptance | **a decision gets a number below one that was accepted before it was sent** | **`order`** |
| `roll` has no dead time | any `no_run` | **`check_dead_times`**: only between an operator's `stop` and `start` |
| An export equals the records | any attribute, sample or gap differs | `harness/exports.py` |
| One failure costs at most 2 s | a wait is longer, readout nodes and links aside | the cluster tests, and the soak's **`wait`** |
| `busy` only under overload | there is no backlog and no full disk | the soak's **`check_busy`** |
| A readout process may be away for half the buffer | an accepted trigger's sample is `overwritten` in a shorter outage | **`Excuses`**, and the simulator's `outage_test.cpp` |
| No `accepted` without the readout nodes' word | it comes before `saved` while one of them is silent | `outage_test.cpp` and `test_explain.py`; [not the soak](#what-the-final-audit-lets-pass) |
| Full disks, release, retiring, wrong clocks, bad checksums | | their own cluster tests, with the checks above |
| Unsynced writes are not relied on | a saved record is gone after a power loss | the simulator, and **the soak's `--power`** |

The old histories ran for seconds at 300 Hz. They had no conflict under faults, hardly a key older than its entry, and no
burst that moves the planner to its own thread. The soak has all three. Its bulk load is a function of the decision's
number, with 15 bytes for each answer, so that every one of its records is checked too. Only their samples are left to
`pluck verify`; those of the three recorded clients are recomputed.

## Faults found

**Accepted triggers lost samples in a stall longer than the buffer.** The second rehearsal cut all three builders off in
different ways for 13 s, and records on a healthy readout node came back `overwritten`, all but those of its first few
modules. With thousands of claimed ranges on each link, the rescuer's plan took longer than the interval between plans.
Each step planned again and gave eight links their turn, always the same eight. The simulator cannot show this, since its
steps take no time, and the cluster tests have 16 links. The first guess, a Keep too large to be stored, was wrong.

It was repeated by keeping one of two readout nodes from all builders at 20 kHz, one run each:

| Links on a node, buffer, stall | Change | Incomplete records |
|---|---|---|
| 150, 10 s, 16 s | none | 178,372 |
| | Every link has a turn between two plans; subtracting sets is linear | 0 |
| 750, 4 s, 20 s | the same | 2,208 and 4,081 |
| | A plan frees only what was dropped, and frames in the ring's margin are copied before any fetch | 0 |
| 750, 10 s, 30 s | the first change, and then both | 2,912, and then 0 |

In the third row, 67% of the node's time went to walking the hold areas for frames to free. A plan still takes time in
proportion to the claims, and the node uses over half a core during such a stall.

**`submit` dated events too early.** A batch of events shared its first reading of the clock, so behind a backlog a
`too_late` bore a time 7 ms before the window was that old. Each event now has its own reading. The same error made waits
that were computed from `at` too short, by up to the length of a batch.

## The soaks

All at 20 kHz, two at a time. The last change to `src` was 6edc804.

| Commit | Length | Bulk records | Promises | Flat by the soak's rule |
|---|---|---|---|---|
| 0eb4f2b | 850 s | | ended by the early `at` | |
| 1ae4702 | 30 min, 238 episodes, 12 runs | 34.7 million | all hold | yes |
| 6edc804 | 20 min, 14 runs | 22.7 million | all hold | **no**: memory of `trigger-0` and `readout-0` |

Medians of each third, for the nodes that are never killed, and for the seconds between faults:

| | 1ae4702 | 6edc804 |
|---|---|---|
| Trigger node, MB | 141, 142, 142 | 90, 254, 254 |
| Readout node, MB | 10, 12, 12 | 11, 63, 63 |
| Storage node, MB | 22, 30, 37 | 20, 27, 32 |
| Builder, MB | 9, 9, 9 | 5, 17, 17 |
| Descriptors of any node | within 2 | within 2 |
| p99 of steady traffic, ms | 33, 25, 33 | 26, 36, 32 |

- **Memory keeps its peak.** Only the last soak had stalls of up to 18 s in which the leader goes on accepting. Its memory
  rose once and stayed level, which looks like a backlog's memory that is not given back. It has since been [fixed](memory.md).
- **A storage node still grew,** by about 0.7 MB a minute. That passes the rule, but is not flat. [The causes](memory.md#a-storage-nodes-last-8-mb) were found later.
- The rule first covered every node, and a rehearsal failed it on two trigger nodes that had been killed and had then
  begun to lead. It was narrowed to the nodes that are never killed, before any of these soaks.
- A whole failure of one leader, builder, storage or etcd node cost at most 0.87 s. A leader that was cut off from only some
  hosts made triggers wait for up to 4.6 s.
- A soak of 4 minutes with 32 channels, where a builder copies from local rings, held every promise on 0eb4f2b.

## Power loss

**No separate machines could be had in three tries, so this build has not been checked on any.** Instead, on 6edc804, each
storage node got an ext4 image that was shut down without a flush, about 30 times at 20 kHz. Often all three went at once,
with every trigger, etcd and builder node. After 155 s the images stayed shut down, since other mount namespaces on the machine held
them, and the cluster rightly waited. Started on copies of the images, it had all 3,100,000 records that the bulk client had
heard were saved, each complete and under its number. The recorded clients' history of that run was lost.

## After 0.1.0: power cuts and the rest

**All of this ran on one machine, which builds kept at a load of 15 to 100. No separate machines were used.**

Set against the brief and the manual, no history under load had yet had: a power cut, a readout host without its rings, a lost
disk together with a power cut, a cut during recovery, an old storage disk, full disks, lossy or slow links, a takeover during
`stop`, `start`, `pause` or `resume`, an export and release under faults, or the loss of the leader or the readout process in a
stall. The soak now has each. It still lacks delay without a queue (the kernel has no netem), torn sectors, a drive's own cache,
flipped bits, wrong clocks, `retire`, `exclude` and the supervisor's restarts. Cluster tests have the last five, at low rates.

| Build | Soak | Episodes | Promises |
|---|---|---|---|
| 0.1.0 | `--power`, 120 s | 14 | hold |
| 0.1.0, syncing only a file's first write | `--power`, 40 s | 3 | **fail, as they must**: log pages are gone, and the cluster never recovers |
| 0.1.0 | 480 s | 39 | hold; not flat |
| 0.1.0 | `--only fault_in_stall`, 150 s | 8 | hold |
| af5ceb1 | `--power`, 600 s | 69 | not audited: at 570 s an image was busy at `umount`, which is now tried again |
| af5ceb1 | `--power`, 270 s | 32 | hold |
| 0b4b659 | 30 minutes | 198 | hold, in 33.4 million bulk records and 30 runs, 11 of them released; **not flat** |

- **The manual understated a loss.** In a stall longer than the buffer, readout processes that were out for 0.2 to 3 s cost 40,286
  incomplete records in five episodes. Only samples that left the ring meanwhile were lost, but the table of failures had said
  that this takes an outage longer than the buffer.
- **Relay connections stayed open, until 988c232.** Trigger nodes went from 22 descriptors to 31 to 36. A standby had 13 connections
  with the other two that had been idle for over 100 s. `Relay::join` kept each line dialled, up to 64 for each peer.
- **A long stall takes seconds to clear.** One of 17.7 s cost 22 s. Two of 17 and 14 s, 2.6 s apart, cost 38 s.
- One whole failure of a leader, builder, storage or etcd node cost at most 0.86 s, a partly cut leader 1.8 s, and a leader that
  lost packets 2.3 s.

### Flatness

The rule was fixed on samples of 0.1.0, before any build that gives memory back was run. The old rule stays, but for judging
a leader apart from a standby. A first form of the rule for steady growth failed etcd, whose floor wanders by 4 MB, so it now
also wants the second half above the first, and 15 minutes.

| MB, before any fault and at the end | 0.1.0, 480 s | 0b4b659, 30 minutes |
|---|---|---|
| Leader | 66, 274 | 42, **120** (limit 83) |
| Standbys | 26, 111 to 118 | 9, 15 to 30 |
| Readout nodes | 2, 26 to 52 | 2, 4 |
| Builders | 4, 16 to 19 | 2, 3 |
| Storage nodes | 16, 25 to 28 | 7, 19 to 22; **steadily**: 8.3, 13.0, 15.8, 17.1, 17.8, 18.8 |

The storage node grew in steps of 1 MB, the size of each writing thread's staging buffer. 634adb3 frees those, and came after this soak.

## The tests that others changed

Every changed or removed assertion since 834534a was read, up to 6edc804. None is weaker. Three needed a second look:

- The two quota tests no longer require `busy` within the first 250 triggers, since a compressed record gives back some
  of its reservation. They now bound the number saved by the quota, which is tighter than before.
- The test of two bad copies damages only a piece's uncompressed head. It still fails unless the damage is noticed.
- The test of `coarsen_gaps` went with that function, and the test of millions of gaps now wants them all exactly.

## The check up to cf29281

A third model, which wrote none of the product or of the soak, ran these on one machine. **Three of the four runs failed.** No limit
was changed, and no run was repeated on the same build. c594dcf and e2a85a8 build the same binary, and cf29281 changes one constant of it.

| Commit | Soak, seed | Episodes | Bulk records (incomplete) | Result |
|---|---|---|---|---|
| c594dcf | `--power`, 600 s, 7645 | 73, of which 47 cut power | 11,027,120 (646,856) | **Fails `no-gap`** in one episode |
| e2a85a8 | 30 minutes, 747316 | 192 | 33,227,175 (139,721) | Every promise holds in 24 runs, 11 of them released. **Not flat:** `storage-0` |
| cf29281 | `--power`, 200 s, 158971 | 22, of which 12 cut power | 3,765,873 (252,366) | **Fails `no-gap`** in the same way; the audit went no further |
| cf29281 | `--power --only readout_host`, 180 s, 840031 | 12 | 3,579,232 (1,015,178) | Passes, but only since each outage excuses the gaps of the one before |

The first shared the machine with CI, at a load of 20 to 50. The second ran at a load of about 5 when it was looked at. The last two ran at
once, at a load of 55 to 70 by their end. cf29281 had no long soak.

### A readout host that is back was given up on for too long

After a power cut of 12 s, longer than the buffer, records listed the host's links as `readout_unreachable` until 1.07 s after its
restart, though they had been written for the last 0.7 s. The audit allows 1 s. The leader dialled a silent host once in 1.05 s,
as 0.1.0 does. That was taken for the cause, from the code and the timing, since nothing logs the connection.

The audit stops at its first fault, so it was run again on a copy of the disks, listing such gaps instead. There were 1,794, all
on that host and within 66 ms. Every other check passed.

**Dialling twice as often, in cf29281, did not cure it.** In all eight outages longer than the buffer that could be told apart, records were
incomplete until 1.13 to 1.36 s after the restart. So the dial was at most a part of the cause. The audit's second begins when the
processes are spawned. In three of the eight, the link process took all that time to start. In the others, the failed run's among
them, it was writing after 0.45 to 0.64 s. How long the readout process took is not known, and no run
was made on a quiet machine. 4ca88df has since fixed it: the readout node did not listen until it had reserved its hold areas.

The author of cf29281 also ran the first soak on it, with the same seed and length, beside CI. It passed, with 67 episodes and
10,649,861 bulk records. The episodes depend on timing as well as on the seed, so that does not outweigh the failure above.

### Flatness

| MB | Before any fault | At the end | Lower quartile of each sixth, for the node that is never killed |
|---|---|---|---|
| Leader | 41 | 69 (limit 82) | 41, 51, 47, 46, 44, 58 |
| Standbys | 10 | 8 and 27 | 10, 23, 23, 24, 23, 27 |
| Readout nodes | 1.7 | 2.7 and 4.1 | 1.7, 3.7, 2.7, 3.0, 2.8, 2.7 |
| Builders | 2.0 | 2.8 to 2.9 | 2.0, 2.9, 2.9, 2.9, 2.6, 2.8 |
| Storage nodes | 6.3 | 16 to 21 | **6.4, 10.6, 11.9, 13.7, 13.3, 14.5** |
| etcd nodes | 18 | 20 to 23 | 20, 29, 28, 33, 36, 21 |
| Links and the monitor | 1.4 and 1.6 | 1.4 and 1.7 | level |

- **The storage node's usual step is 1.3 MB, and the limit is 1.** Its least value in each minute stayed between 6.8 and 13.3 MB
  from the fourth minute on, and was 10.7 in the last. Storage nodes that had been restarted ended higher than it did. So this
  looks more like the cost of reading a longer log than like a leak. [It was none](memory.md#a-storage-nodes-last-8-mb), and three causes have been removed.
- No node ended with over 3 descriptors more than its role had at first.
- **Waits pass the rule, but drift up.** By thirds, the median p99 was 18, 22 and 23 ms in steady seconds, and 22, 30 and 33 ms in
  spills. The rule for steady growth does not apply to waits. The cause was not sought.

### Longest waits for one fault, in the 30 minutes

| Fault | Episodes | Longest, s |
|---|---|---|
| The leader killed, wiped, paused or wholly cut off | 17 | 0.82 |
| The leader cut off from some hosts | 2 | 1.02, and 2.00 in the backlog of the stall before |
| The leader slowed | 6 | 1.85 |
| The leader losing packets | 5 | **2.38**, at 20% with half of the hosts |
| A standby | 3 | 0.08 |
| etcd | 17 | 0.67 |
| A builder | 10 | 0.60 |
| A storage node | 22 | 0.20 |
| A readout node or a link | 19 | 5.41, since triggers wait for it |
| No builder hears a readout node, for up to 18 s | 4 | 22.8 |

### What the audit let pass

Every assertion that was changed or removed since 0.1.0 was read. Those in `tests/unit` were moved or are as strict. The one that
`hold_test.cpp` lost, of no copy before the buffer's age, went with a change of behaviour, and two tests now pin both sides of it.
`check_lateness` admits `no_run` and `paused`, which `check_dead_times` then judges. These were looser than the manual, and [the first three no longer are](#a-stricter-audit):

- The excuse `rescue` allows a loss in any outage of a readout process in a stall, though one of under half the buffer should now
  cost only late windows. Both such episodes of the 30 minutes lost nothing: all incomplete bulk records came with an outage of a link.
- The excuse `power` allows any reason but `excluded`, in any trigger that was accepted up to a buffer's length before the cut, saved or
  not. So a cut hides the gaps of an episode just before it, and earlier power runs may have hidden the fault above.
- `busy` needs no cause, and was the answer to 7% of the bulk load. Waits under faults are printed and not judged.
- Flatness judges a leader apart from a standby, which the old rule did not. Its two new rules are stricter.

The relay, the client's search for the leader, dialling, the planning of a trigger that is handed back, the waiting room, the rescuer and
`Page::for_each_entry` were read, and nothing was found that breaks a promise. The waiting room's limit for a step had no test of its own until 289f7c8.
The rescuer's earlier copying began afresh whenever the oldest claim changed or the process restarted, which d3129a6 [fixed](holds.md#the-margin-is-too-short-for-a-second-fault).

## A stricter audit

A model that changed none of the product did this. No limit, workload or timing was made more lenient. `the-tests-in-detail.md` has the rules.

| Was | Is now | From |
|---|---|---|
| A power cut excused any reason, in saved records too | Only in records unsaved at the cut: `link_gap` and `not_arrived` until the link writes again, and `readout_unreachable` after a buffer's length of silence | The manual's rows for a readout machine and for power loss |
| Any outage of a readout process in a stall excused `overwritten` | Only one of over half the buffer. The soak's last 3 s at most, so none of them does. | The promise of d3129a6 |
| The first violation ended the audit | All are counted, by kind and episode | |
| Waits were printed | 2 s under one fault. The p99 is 250 ms, plus what the manual says that a builder or an etcd member costs. | Target 9, the sustained rate's definition, and the table of single failures |
| `busy` needed no cause | It needs a backlog or two disks without room, and under one fault a wait that reached `max_wait_s` | A1, and target 8's "normal 2 s after" |

Stricter rules that were weighed and left out, since a correct product could break them:

- No `readout_unreachable` for any sample in the new ring. The link can be writing before the readout process listens, so the limit stays at 1 s from the restart.
- A wait of 2 s, or of 0.5 s, before every `busy`. Admission goes by a forecast, and a fault can end before it comes true. In the overload
  benchmark, accepted triggers have a p99 near 0.3 s. So a backlog is any wait of over 250 ms.
- A limit for the leader below 2 s. The manual's "about a second" is no number.

### Rehearsals

All ran on one machine beside builds and other soaks, and none was run twice on one build. The loads are those at the start and the end.

| Build | Soak, seed | Load | Episodes | Result |
|---|---|---|---|---|
| de7d81d | `--power --only readout_host`, 180 s, 840031 | 5, 17 | 14 | **Fails `no-gap`, as it should.** After one of eight long outages, 15 records list `readout_unreachable` 1.01 to 1.32 s after the restart. Waits and `busy` were not yet judged. |
| 67b5c58 | 400 s, 696954 | 17, 36 | 28 | Holds, and is flat. All 645,559 `busy` of the bulk load have a cause. |
| b6edd68 | `--power`, 480 s, 8269 | 45, 41 | 60 | **Fails `wait`** once; see below. Nothing else is broken. |
| b6edd68 | `--only one`, 400 s, 778039 | 36, 26 | 38 | Holds, and is flat. The longest of the judged waits is 0.72 s. |
| b6edd68 | `--power`, 180 s, 542899, changed to pause only standbys | 23, 20 | 30 | Holds. The longest wait is 101 ms. |
| 937a687 | `--power --only readout_host`, 180 s, 840031 | 20, 53 | 14 | Holds, with 4ca88df's faster start |
| 937a687 | `--power --only fault_in_stall whole_role full_disks`, 300 s, 53859 | 53, 80 | 28 | Holds. No record is incomplete, and all 2,118,899 `busy` have a cause. |
| 5615891 | `--power --only fault_in_stall`, 240 s, 343294 | 61, 12 | 12 | Holds. No record is incomplete, but only two episodes struck the readout process. |

**The failed wait.** A standby was paused for 1.9 s. The spill that came 0.2 s after it woke took 308 ms, against 250 ms and 48 that the probe
lost. The run was being rolled and exported, and just before the pause the median wait was already 105 ms, eight times the usual.
Thirty more such pauses cost nothing, so the machine is the likelier cause, but that is not proven. The limit was not changed. A stretch lasts
a few seconds, so one spill decides its p99, and the probe counts one sync where a trigger needs several. The soak thus needs a machine with cores to spare.

### What still passed

- Waits are not judged with lost packets, a slow port, a failed readout node or link, or an earlier backlog. Nor are the witnesses' waits.
- Under several faults, any backlog of over 250 ms excuses `busy` on every module.
- A gap in the second before a link's outage is excused, and a restarted node has 1 s.

## The final check

A model that wrote none of the product or of the soak ran these on **fd2b15d**, once each, with new seeds and no limit changed.
**All four pass.** They ran on one machine, the first beside each of the others in turn. No separate machines were used.

| Soak | Seed | Load average | Episodes | Bulk records (incomplete) | `busy` | Runs (released) | Result |
|---|---|---|---|---|---|---|---|
| 30 minutes | 778284 | 7 to 38 | 195 | 33,967,079 (116,575) | 1,833,410 | 26 (11) | Holds, and is flat |
| `--power`, 600 s | 183431 | 20 to 38 | 70, of which 48 cut power | 10,784,507 (521,761) | 1,100,540 | 8 (3) | Holds |
| `--power --only readout_host`, 180 s | 434899 | 15 to 21 | 15, of which 8 outlast the buffer | 3,600,000 (883,050) | 0 | 3 (1) | Holds |
| `--only fault_in_stall whole_role several`, 400 s | 303086 | 7 to 17 | 30 | 7,696,557 (0) | 303,443 | 5 (2) | Holds, and is flat |

The witnesses heard `saved` 205,096 times. Every incomplete bulk record was unsaved in, or sent within 3 s after, an outage of a link or
a power cut of its host. The last soak drew only one fault in a stall, on the leader; the first drew eight.

### Flatness in the 30 minutes

| MB | Before any fault | At the end | Lower quartile of each sixth, for the node that is never killed | Its peak |
|---|---|---|---|---|
| Leader | 46 | 53 (limit 89) | 53, 48, 44, 44, 43, 47 | 255 |
| Standbys | 10 | 18 and 20 | 10, 21, 18, 20, 21, 19 | 97 |
| Readout nodes | 1.7 | 3.9 and 5.0 | 2.0, 2.6, 2.7, 3.8, 2.7, 2.9 | 60 |
| Builders | 1.9 | 2.5 to 2.8 | 2.1, 2.5, 2.6, 2.5, 2.4, 2.8 | 7.6 |
| Storage nodes | 6.1 | 9.4 to 9.8 | 5.5, 7.2, 7.6, 7.4, 7.8, 9.2 | 13 |
| etcd nodes | 18 | 33 to 36 | 19, 35, 36, 37, 36, 36 | 40 |
| Links and the monitor | 1.4 and 1.6 | 1.4 and 1.7 | level | 1.4 and 1.7 |

No node ended with over 3 descriptors more than its role had at first. Two things pass the rule and still rise: the storage node, by
2 MB after the second sixth, and the p99 in spills, whose lower quartiles were 19, 24, 27, 23, 26 and 28 ms. In steady seconds
they were 19, 22, 22, 19, 22 and 22 ms. etcd doubled and then stayed level, but [fails the rule in some runs](memory.md#etcd-still-fails-the-rule-in-some-runs).

### Longest waits for one fault, on fd2b15d

From the 30 minutes. In the 600 s, a power cut of one storage host cost at most 0.23 s, and one full disk 0.10 s.

| Fault | Episodes | Judged | Longest, s |
|---|---|---|---|
| The leader killed, wiped, paused or wholly cut off | 20 | 20 | 0.75 |
| The leader cut off from some hosts | 2 | 1 | 1.25, and 1.77 when it heard neither the client nor a standby |
| The leader slowed | 6 | 0 | 1.58 |
| The leader losing packets | 4 | 0 | 0.48 |
| A standby or the monitor | 14 | 11 | 0.06 |
| etcd | 12 | 11 | 0.54 |
| A builder | 18 | 16 | 0.66, and 1.11 when cut off from some hosts |
| A storage node | 16 | 15 | 0.26 |
| A readout node | 13 | 0 | 3.73, since triggers wait for it |
| No builder hears a readout node, for up to 18 s | 6 | 0 | 20.1 |

### The changes since 4b8072d

All changes to `src` were read, and nothing was found that breaks a promise. Three assertions were changed:

- `test_explain.py` waited for `accepted` from a frozen readout node, and now requires that none comes in 2 s. That is stricter.
- `IsNotRepeatedForWhatItCannotGiveBack` wanted one trim in 600 s, and its successor allows 20. That is looser, by just what the new rule
  needs, and alone it would pass with no trim at all. The test beside it wants exactly two, and the memory back, so together they pin the rule.
- The coverage's model test has two modules instead of one, and twice the turns.

### What the final audit lets pass

**The soak does not check that `accepted` awaits the readout nodes' word.** Its excuse `_not_claimed` still allows a loss to a trigger that
was told `accepted` during its node's outage, which the manual no longer does. A build from before that change, de7d81d, passes
`--power --only readout_host --seconds 25` (seed 119017). So a throwaway script went through the bulk client's answers. It took the triggers
that name a module of a readout node, and were sent at least 0.3 s after that was killed, frozen or wholly cut off:

| Build | Outages | Such triggers | Told `accepted` during the outage, over 50 ms before `saved` |
|---|---|---|---|
| de7d81d | 3 | 52,562 | 52,002 |
| fd2b15d | 49 | 1,111,550 | 0 |

The script first counted 25,767 on fd2b15d, in two cuts, since it guessed that a cut ends 0.3 s before its episode. Healing takes longer than
that: one began 0.2 s before the first of those answers, and in the other the node's triggers were already being saved. In five
outages within a stall, 35,444 triggers heard `accepted` after the node's return and over 0.5 s before `saved`, so it does come.

The list at the end of [the stricter audit](#what-still-passed) still applies, and so do these:

- Nothing bounds the wait for `accepted`, and any sample that has left the buffer by then may be `overwritten`. So a build that said it only
  with `saved` could lose samples in a stall and pass. Nor is it checked that a silent node delays others' `accepted` by a second at most.
- A builder or an etcd member that is cut off from only some hosts may cost 2 s. The manual's 0.6 s and "under a second" make no such exception.
- A witness's read may fail without a cause. Twelve of 5,536 did in the 30 minutes, as many as the log has refusals of a released run beyond the audit's own.
- No readout node that keeps its rings is away for longer than the buffer, and the limit of 1.8 million windows is never reached. Cluster tests have both.
- Live time, `explain`, shares, the busy state and alarms are left to their own cluster tests.
- In a third of the seconds all triggers come in the first 50 ms, so a fault's wait can be missed.

## Identities, holes, salvage, clocks and `down`

Another model that wrote none of this code checked the promises above, and these new ones:

- Nothing from another cluster or history is obeyed, and only a committed release deletes.
- A lost page or pack costs only what it held, and readers name it. Two lost disks need `salvage` only after a crash, and no run number is used twice.
- Samples are given up only if no builder can get them. A wrong clock costs only its own links.
- An edit of the file applies nothing. `down` saves the accepted triggers first.
- Live time is true, or errs towards dead.

### On separate machines

Ten virtual machines: three with a trigger, etcd and builder node, three storage, two readout, a builder with the monitor, and the
clients. The recorder and checker were those of `tests/cluster`, on 16 links with 10 s buffers at 400 Hz (600 for seed 5), which is a light load.
Every sample was recomputed. The checker allowed any gap and any `busy`, and their times were then compared with the faults by hand.
Seeds 1 to 4 ran on f80d01d, and seed 5 on 1430827 with the first fix below. The other fixes were tested on one machine only.

| Seed | Faults | Records | Result |
|---|---|---|---|
| 1 | The leader's server cut from one readout host for 26 s; power loss of each control machine, a storage and a builder machine; pauses; other cuts | 78,514 | No gap or refusal. Longest wait 1.29 s, and 4.58 s with a readout host cut off for 4 s. |
| 2 | An edited file throughout; power loss of each role and of all; clocks of six machines stepped by 12 s to an hour; a storage machine destroyed and replaced | 79,167 | Gaps only from readout hosts without power or with a wrong clock. **Wrong live time.** |
| 3 | `down --keep-run` and `up` on a readout, a storage and the leader's host, then on all | 21,427 | Gaps only on the readout host, round the time that it was down |
| 4 | Power loss of control and storage, two disks wiped, `salvage`, a further power loss | 4,396 and 15,398 | Every record that was told `saved` is listed, and lost samples are named. 32 unsaved triggers got no record. |
| 5 | Cuts of 26 and 13 s; storage paused for 14 s; a readout clock an hour behind for 10 s; all but readout without power for 14 s | 69,531 | Gaps only in triggers accepted while the clock was wrong. 9.93 s dead for it. |

### On one busy machine

- 35 scripted mistakes and combinations: salvage with foreign, restored and retired folders and with holes, full disks with takeovers,
  `apply` with takeovers, an upgrade with an open run and a downgrade after it, a broken file, an interrupted `down`.
- Twelve random sequences of ten such operations (seeds 1 to 12). Every saved record was still listed, and runs that had not lost two disks verified.
- The long windows and the hot region of `test_busy_leader.py` with ten links a module, and 200 seeds of the simulator.
- The soak with `--power`, seed 1212, for 150 s at 2 kHz: 18 episodes, 263,642 records of the bulk load, no broken promise.

### Found and fixed

| Fault | Cause |
|---|---|
| A readout host that was an hour behind for 14 s left its modules dead for the rest of the run | The leap back to the right time counted as an hour of lost samples |
| Two lost disks that turned up after a salvage took the cluster back to their history, and an alarm advised emptying the only folder of the new one | They won the vote. Now they stop the start. |
| With one folder of its own, one foreign and one empty, the cluster called its own the foreign one | A tie was reported as a verdict |
| Hosts that went down together left no clean end, in 3 trials of 3; afterwards 6 of 6 did | A second request put an announcement behind the mark |
| After lost data had come back, `export` and `release` still said that no node had it | They repeat the manifest. Now they also say to export to a new folder. |
| The soak ended at its first export | An option was given to the wrong command |

### Left as it is

- Hosts that go down together may each warn, after 5 s, that they could not mark the end as clean, if another has ended the leader first.
  [That host's mark stays](starting-and-stopping.md#hosts-that-go-down-together).
- While a readout host was an hour behind, retries that were 30 s old were accepted on its modules instead of `too_late`. Their records list true gaps.
- After a storage machine was replaced, 91 to 98% of the next three runs' packs went to the other two nodes. So wiping those two left the samples
  of only 144 records of 4,396 whole. On fresh folders the three shared evenly. The cause was not found.
- With one of three nodes retired and the other two wiped, the cluster starts at run 1 with no alarm, although the retired folder has an old log.
- A machine that only runs clients reads an edited file as it is while no trigger node answers.
- Real UDP links, slow name servers and unmounted disks were not tried here.

## The data path by group and host

A model that wrote none of this path checked the four promises with the recorder and checker of `tests/cluster`, on one busy machine. Six striped
data hosts and three control hosts had a network namespace each. The load was light, 300 Hz on 24 links, and waits were not judged.
**No promise was broken,** and nothing was `busy`. `test_striped_faults.py` keeps the first three rows.

| Faults | Gaps |
|---|---|
| A host is lost with its rings and disk, and replaced after more than a buffer: alone, and with a takeover and a roll in either order | Only its own links, in records that were not yet saved |
| A host is cut off for less than a buffer, through a takeover and a roll | None |
| Three builders freeze for more than a buffer while no part can end, with and without a takeover | None |
| A lost host, with nine pauses of other builders and storage nodes, two takeovers, a roll and windows of 1.5 s on all modules. Two seeds at 600 Hz gave 26,183 records. | Only its own links |

### Tests that changed with it

No fault test's limit, timing or seed was loosened. The simulator's limit on events rises only above 160 nodes, which no older trial has.
The slower ports of `test_congestion.py` still test the cap: with a fixed one of 4 MiB they drop 6.4%, against a limit of 0.1%.

Three tests had lost strictness, and have it back:

- **A rare loss of a packet was no longer free,** and its test had been given a tenth of the jitter. With the old jitter, five lone losses in 2.5 s took the
  model's port of 300 MB/s from 61% to 2%. A lone loss now leaves the cap alone. That costs 6 to 23 more lost replies in the first 2 s behind a shallow queue.
- A long window on one module must not wait for a large trigger that is stuck. It does not.
- The fetcher's model gave a source on its own host the round trip of the others, so one test could not fail.

What the credit and the lanes did, and the product no longer does:

- Behind a queue of 256 kB, on paths of 0.5 and 3 ms, the credit lost nothing and filled the port. In the model the cap loses 0.1 to 0.4% of
  the replies, and after 2 s uses 39 to 100% of the port. On short paths it still loses nothing.
- With replies that take 3 to 43 ms, a builder pulls about 180 MB/s, where it filled 300.
- The cap does not follow a short path that becomes long.
- The busiest modules of Zipf traffic were never set apart. Now any module over its share is bulk.

## The soak on the new data path

`soak --power --seconds 240` ran once on 895e324, beside other tests: 4.46 million records, 30 episodes of faults, and every promise held. One
change to the source followed, in when a run's gaps are logged as dead time.

## Interim records, coarse claims and the Rice codec

A model that wrote none of the product did this check.

### On separate machines

Twenty striped data machines in two groups, three control machines and a client, each with 2 cores. Each of the 200 links had 64 channels and an
eighth of the real sample rate, and a buffer of 10 s. One client played uneven traffic at 2.7 kHz for five minutes, and one a flood of 60 kHz for a
second. The soak's three witnesses retried, conflicted and read beside them. Throwaway scripts kept every line and event, recomputed every sample
on the machines, and gave the history to the checker of `tests/cluster` with the soak's rules for gaps. A power cut counted as over when the host's link
process logged that it was writing. Without its list of outages the audit fails, as it must. `busy` and waits were compared with the faults by hand.

The faults, in order:

- A data host is frozen for 3 s, and another is cut off for 7 s through a takeover. The control hosts are cut off, frozen and without power in turn.
- A data host has no power for 21 s, through two takeovers, two rolls and a cut of a host in the other group.
- All storage is frozen for 14 s and the leader is killed. Then the same again, and a data host loses its power in it.
- All builders are frozen for 14 s and the leader is killed.
- A data host is destroyed with its rings and disk. A roll and a third such stall of storage follow, and then an empty replacement.
- Every server loses its power.

| Build | Records (incomplete) | Values recomputed | Result |
|---|---|---|---|
| 1f0201f, before coarse claims | 823,502 (303,107) | 18.9 billion | Every promise holds. Gaps were only on hosts without power, and refusals for load only in the stalls. |
| f5aef2f | 789,566 (251,353) | 18.6 billion | Every promise holds |

In the second run a quarter of the decisions came up to 6 s early, so that enough windows are open for coarse claims. All trigger nodes were also frozen for 15 s.
Hundreds of triggers that had not yet been told `accepted` then lost samples as `overwritten`, which the manual allows. Its faults began 40 s late, so the
replacement's start and the last power cut came after the load.

- Freezing the leader's host cost 1.46 s in the first run.
- After a takeover, triggers on a host that had already been given up waited for up to 3.2 s again.

### On one machine

The same faults, but for those of whole control hosts and the last, ran on six striped hosts in network namespaces. On f5aef2f, at 2.5 kHz, every promise held in
410,666 records.

| Build | `soak --power --seconds 300`, seed | Episodes | Bulk records (incomplete) | Result |
|---|---|---|---|---|
| 97f9bd4 | 680370 | 33 | 5,360,970 (317,037) | **Fails `reason busy`** 153 times, by a fault of the audit |
| f5aef2f | 149834 | 38 | 5,529,676 (354,979) | Holds |

The failed run's last episode cut the power of all storage 0.85 s after the bulk load had ended. The witnesses waited 5.3 s and were rightly `busy`, but
only the bulk load could show a backlog. Once it has ended, the witnesses' waits now count. With that, every `busy` of that run has its cause.
A second reader agreed, but found that a slow retry of a saved trigger could count too. That is now left out, and no soak has run since.

Not checked: the full sample rate or 150 hosts under faults, lost packets on separate machines, live time's figures, exports of striped runs, and the soak's flatness.

### Tests that changed since 253aa5a

Every changed or removed line of `tests` was read, up to f5aef2f. Two had lost strictness:

- The flood of 16,000 lines had been replaced by a sharper test of 1,000 with no builder running. Both are now kept.
- The limit for packs beside a silent partner went from 10 to 15 ms, since a pack now waits for its sync. It still counts every hedge, and a new case holds packs
  that come alone to 10 ms.

Three others needed a second look. The test of shared lists has windows twice as long for a tick twice as long, and so the same packs and bound. A changed
decision file now ends `submit` with 2, as the manual says. A new overload scenario's premise fell from 90% `busy` to 50%, and what it then asserts is unchanged.
Later, two scenarios of lost disks came to drop a bookmark too, which leaves the rule under test as the only defence, and a heap test came to add up two mappings. They are as strict.
