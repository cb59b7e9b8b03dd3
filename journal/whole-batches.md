# Whole batches, and claims by the batch

## The problem

The sequencer asked a dozen questions about each decision, and charged and refunded it in four hash tables. From 20 ms on it also counted each window exactly. Ageing the keys copied every one into a second table.
In the shards, the table of triggers, the queues of unacknowledged claims and the work for each module were [43% of the time](uses-in-the-shards.md).

## The design

| Part | Before | Now |
|---|---|---|
| Judge | Each row through all of admission | The porter adds up `Sums`. If they surely fit, a row needs only a timely window and a new key. |
| Row by row | Charged at once | Rows gather into batches of 64 too. `surely_follows` says whether those that admission has not seen could change an answer, and only then are they flushed. |
| Needs | Cells of time for each window, and long windows counted | An outline of up to four ranges for each batch. Any window is counted when a bound fails, or after 2 s. |
| Keys | Entries in a table, copied to a table of traces after 3 s | One table of traces, which points into an array of entries. Ageing frees the array. |
| Claims | A table by trigger, and a queue of recent windows | Recent and put-off rows are held by the batch, and leave without being read. |
| Acknowledgements | Each trigger in the queue of each of its sets of nodes | A row is looked at when some set has passed it, and then waits for one set at a time. |

In the simulator's random trials each row of a whole batch also goes through the row-by-row checks, and the program stops if those would not accept it. In half of the seeds the earlier rows are flushed first, every 1 to 16 rows.

## On a quiet machine

Three runs of each, in turn, on 32 cores, with new seeds and no verification. "Before" is c1ab9a18, which has rows but numbers each trigger as a batch of one, so it is far slower than the release. "After" is 8b9c5f6a, this change alone, without the scribe.
The machine's own host held its processors back in the second run of each.

| `bench-sequencing --array --seconds 1`, ns for each trigger | Sequencer, before | After | Shards, before | After |
|---|---|---|---|---|
| `--rate 1000000` | 6,623, 5,999, 6,957 | 1,177, 1,441, 1,291 | 5,781, 5,197, 6,375 | 1,823, 2,338, 2,031 |
| The same with `--clients 256` | 7,895, 5,971, 7,826 | 1,479, 1,670, 1,535 | 7,246, 5,415, 7,569 | 2,220, 2,556, 2,325 |
| `--rate 300000 --late-spread 2` | 5,214, 4,436, 6,352 | 1,419, 1,696, 1,281 | 4,986, 3,872, 6,495 | 2,063, 2,918, 2,464 |

**That misses 0.5 µs for the sequencer and 1.5 for the shards.** In profiles on a loaded machine, the Judge, the keys and admission took about 0.15 µs together, and the claims about a tenth of a shard. The rest is numbering, records, planning and the allocator.

| On 30 loopback hosts | Before | After |
|---|---|---|
| 250 kHz late by 0 to 8 s, on 16 cores: saved, kHz | 96, 83, 98 | 219, 155, 233 |
| Its p99, ms | 1,996, 1,971, 1,979 | 385, 553, 392 |
| 500 kHz from 256 clients: saved, kHz | 73, 49, 82 | 373, 253, 423 |
| Its refusals, thousands | 2,477, 2,616, 2,421 | 146, 1,406, 0 |

No late run had an incomplete record or a takeover. The data hosts' eight cores are full. [In turn with 049bdfec](the-leader-on-rows-measured.md) more is saved, and the readout nodes take 0.5 to 0.7 cores more.
One likely cause is that windows with under 2.75 s of buffer left are now claimed at once, which is a tenth of them. We did not measure that by itself. Putting such a window off for only as long as it can afford would cut that to a thirtieth.

**With 256 clients the sequencer is not idle for a quarter of the time. It waits for a core.** It ran for 0.56 to 0.67 of the time, and stood in the kernel's queue for 0.28 to 0.37 more. The load generator's threads are not kept off the control hosts' cores in that command.
[With the generator on other cores](the-leader-on-rows-measured.md) that wait is gone.

## Options that lost, on paper

- **A bitmap of accepted rows over the porter's batch.** With 256 clients a session has four rows in a batch. Behind any backlog the whole pipeline would have worked on batches of four, and that feeds itself. Accepted rows are copied instead.
- **Sums by module from the porter.** A batch of 250 rows touches about 490 of 600 modules, so they would be half as long as the rows' own lists. And rows leave in pieces, so the refund needs that loop anyway.
- **Each shard's rows from the porter.** Sequential rows get their modules only with their numbers.
- **A tentative charge for each row that is judged by itself.** Every account would need an open entry. A flush near a bound gives the same answers.
- **Deleting `Candidate`.** It stays for rows that are judged by themselves, for dumps, and as what the decoder fills. The usual row never becomes one on the sequencer.

## Wrong guesses

- **That long windows would be cheap once nobody counted them.** With 21 ms windows on five modules at 200 kHz, the sequencer took 7.2 µs. Their unshared bytes overran the allocated room every few rows, each time the need was worked out over all modules, and each time the batch was flushed.
  `Sums` now has the hull of its modules, so a hot region is bounded by its size and its time. That took 0.74 µs, but with the scribe as well, which took 0.21. Both are single runs on a loaded machine. A hot region whose modules lie far apart does not gain from it.
- **That the throttle's credits are what limits 256 clients.** They begin only after a backlog of 2 s, so they follow an overload and do not cause it. But then all that has waited for over 0.5 s is refused, and until that has gone the credit lets nothing new in. Each such refusal cost a whole judgment, and now costs one probe of the keys.

## What it costs

- A question about a hold counts at most 524,288 windows between two reviews, and beyond that is answered by the bound. So a large trigger that meets a backlog of millions of windows may be `busy` for some tens of milliseconds though it would fit. Before, every window beyond that number was counted as it came.
- The traces of old keys take twice the memory, and the entries of recent ones less.
- While a trigger waits for a dead host, that host's modules have no cover, so their windows are still counted one by one.
