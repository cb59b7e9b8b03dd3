# Failures at the peak

## The problem

Pluck's bounds were made for 20 kHz. At 972fa891, on 30 loopback hosts at 250 kHz, a takeover beside a frozen host took 4.2 to 5.9 s and refused over a million triggers. By arithmetic, promised samples were written off after 4 GiB of log, which is 47 s at 1 MHz.

## Waiting without end

That bound existed because a trigger node that starts read all of the log from the oldest unsaved trigger on.

| Option | Why or why not |
|---|---|
| A larger bound | A start after an hour at 1 MHz would read 330 GB. |
| Every waiter's number in every page's state | A lost rack has hundreds of thousands of them. |
| Interim records in the catalog | No bookkeeping in the leader, but the catalog's entries from format 5 lack them. |
| **Stretches of saved triggers, and the pages of interim records** | Chosen. The catalog then finds the pages that accept or save the others. A saved trigger stays saved, so a list that is old or coarse is still right, and the leader needs to visit only 128 batches for a page. A calm log has no list. |

In the simulator, a start beside one waiter then asks for under a quarter of the pages, most of which are for its keys. It was not measured on a long log.

**The waiters still keep the whole log on the disks.** A volume is archived as one stretch of pages, up to its last record, and readers of a run go through all of them. To free the pages between would need volumes with holes. So the disks bound the wait: at 91 B a trigger, each of three copies grows by 65 GB an hour at 200 kHz.

## A takeover beside triggers that wait

The plan was only to judge before planning. Reading the code showed a second queue: each client sent all of its open decisions again, oldest first, so its new ones stood behind seconds of retries. That backlog also made its decisions late, and so `busy`.

- The leader resumes the rows that need a silent node last, at about half a million a second. It still tracks and claims all before it judges.
- A client with over 4,096 decisions that a leader has judged sends those again at 1.25 times the pace of their windows, within 4 s. Those nearest to the present go first. Oldest first would have put the ordinary ones, which were just under way, behind all that wait.

## A lost rack

`bench-sequencing --array --rate 300000 --seconds 22 --lose-hosts 20 --outage 16 --seed 1` had turns of 81 ms on the sequencer and 73 on a shard. The guess was a hash table that grows. Samples of those turns showed otherwise:

- **The shard.** The rack's busiest modules nearly fill their holds. Each Keep for each silent node walked through all of their claims, to see whether they fit. That now waits until the node answers. Of twelve sampled turns over 50 ms, that leaves two, which have other causes: one of 86 ms frees windows.
- **The sequencer.** A question about such a module counts up to half a million windows. [Counting only that module's triggers](counting-a-tight-module.patch) lost: the longest turn was 84 ms, and the mean cost 3.56 µs against 3.69, which is within the noise of that busy machine. So that turn remains.

A trigger that lacked only a silent node also went on counting against the windows of all its other nodes.

That trial still refuses 116,000 triggers, which it does not sort by whether they need the rack.

## On a quiet machine

`bench/peak-faults.py PLUCK --rate RATE --clients 16 --outage S --control-cores 0-9 --data-cores 10-31` ran c728da63 on a quiet virtual machine of 32 cores (AMD EPYC), with the data in memory. It is an emulation, and no samples were verified.
The targets are for 500 kHz, which is half of the rate that holds. Figures with commas between are repeated runs. All are of triggers that need no lost host. No run had a failed check, such as a decision with no answer or an incomplete record with no excuse.

| Beside | The leader | Target, s | 500 kHz: longest wait, s | Refused, thousands | 200 kHz: longest wait, s |
|---|---|---|---|---|---|
| Nothing | Its process dies | 0.4 | 0.45, 0.31 | None | 0.23, 0.21 |
| | Its host freezes | 1 | 1.39, 1.05 | None | 1.08, 1.31 |
| | Hands over | 0.15 | 0.24, 0.37 | None | 0.13, 0.11 |
| A host that froze 3 s before | Its process dies | 1.5 | 5.3\*, 3.5\* | 355, 326 | 3.5, 2.4 |
| | Its host freezes | 1.5 | 5.5\*, 3.5\* | 379, 236 | 3.6, 3.2 |
| | Hands over | 1.5 | 4.4\*, 4.5\* | 244, 250 | 2.3, 2.7 |
| Decisions that are 3 s early | Its process dies | 1.5 | 2.9, 2.6\* | 620, 878 | 1.0\*, 0.5 |
| | Its host freezes | 1.5 | 3.9\*, 3.6\* | 551, 579 | 1.2, 1.6 |
| | Hands over | 1.5 | 3.2, 2.3 | 383, 1,432 | 0.6, 0.7 |

A star marks a run whose generator was late. At 200 kHz nothing was refused. At 500 kHz another 0.6 to 1.1 million that needed the frozen host were. The reasons were printed only in the second run, where all were `busy`.

| Frozen | Rate, outage | Worst p99 of a second, from the third, ms | Seconds over 250 ms | Refused, millions | Those that needed it, millions |
|---|---|---|---|---|---|
| A host | 500 kHz, 45 s | 2,382, 2,315 | 44, 34 | 4.8, 4.5 | 12.0, 10.8 |
| A rack | 500 kHz, 45 s | 2,399, 2,517 | 33, 41 | 4.5, 4.7 | 11.8, 12.4 |
| A host | 200 kHz, 60 s | 1,577, at 14 s | 13 | None | 0.29 |
| A rack | 200 kHz, 60 s | 705, at 16 s | 11 | None | 0.45 |

**So at 500 kHz the targets are missed,** but for the death of the process in one run of two. While one host is frozen, most decisions are refused.
Even at 200 kHz, a takeover beside a frozen host takes over 2 s, so judging before planning did not bring it to 1.5. No profile was taken, and what is in the way is not known.

## The constants that 1 MHz or a month reaches

We went through the 560 integer constants of the nodes and the client. Most bound one step, one message or one cache, and the work then goes on in the next. These bound what the cluster takes:

| Bound | Reached | Now |
|---|---|---|
| 4 GiB of log in a wait | After 47 s | Gone at format 6 |
| 2^23 unsaved triggers, of which waiters get three quarters | By 6 s of early ones | By the memory, up to 2^24 |
| 1.8 million windows on a node | By 1.3 s of waiters on 30 hosts, or 9 s on 200 | By the memory where the holds have fewer frames than that. Otherwise it stays, since the stored Keep has no more room. |
| 2^40 triggers in a run | After 12.7 days | The leader rolls the run over |
| 2^20 open decisions or 256 MiB in a session | By 1 s of waiters from one client | Stays, since leaders of 972fa891 enforce it. The client then waits, so such a rate needs ten sessions or more. |
| 512 MiB of unjudged decisions, and of postponed ones | By an outage of 2 s | Stays. Later ones are `busy`. |
| 256 MiB of uncommitted log | By a stall of 2.9 s | Stays. `max_wait_s` is reached first. |
| 2^22 uncounted windows | By 1 s of waiters | Stays. It costs time, and refuses nothing. |
| 2^44 decisions in a client's life | After 200 days | Stays |
| 2^26 archive jobs in an epoch | After two years, at one a second | Stays |
| 2^48 jobs of a shard in an epoch, and 2^31 volumes in a run | Never | |
