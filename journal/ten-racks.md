# Ten racks

## The question for more machines

On 32 cores, real data hosts fill the machine from about 60 on, and the leader's threads then [wait for a core](the-sharded-leader-on-a-quiet-machine.md) for a quarter of their time.
So one machine cannot say **what limits 200 real hosts: the sequencer, the shards or the data hosts, and at what rate.**

The smallest cluster that answers it has 14 machines: ten of 8 cores with 20 hosts each, three control machines and a client.

The first answer was the sequencer, at 160 kHz, with the data machines two thirds busy at any rate. That left a second question: **where does the limit go once the sequencer is quicker, and do fewer jobs help?**

The third question: **does the finished code hold 200 kHz each time, what does the release hold in turn, and what does a lost rack cost?**

That left two more, which need 200 real storage nodes and a leader with cores of its own. **With the search for copies made cheaper, does the leader still stall and refuse when it gives up a lost rack,
what leads its profile then, and do saved records read meanwhile?** And since the last two cold runs at 200 kHz missed the p99 of 250 ms: **does this build meet it with 4 clients, no profiler, and the records verified?**

The last question: **does the code of 0.2.0 hold 200 kHz from 256 clients,** which the target names and only an earlier build was tried with?

## Method

It is an emulation: every node is real, but 600 modules of one channel at 2,560 ns have 1/256 of the bytes. The machines are shared virtual ones of 8 cores, with a round trip of 2 ms or more.
Their speeds differ, and up to half of one's time was stolen under load. None was left out, and no leader was moved by hand. Each of the four sets was borrowed anew, and the third had no AVX-512.

`bench/many-hosts.py` played `mixed` with default settings, `buffer_s = 10` and `hold_s = 5`. Each row is one trial. The p99 is the worse kind's.

| Set | Build | Offered, kHz | s | Clients | Saved, kHz | p99, ms | Sequencer, µs | Shards, µs | |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Before the sequencer's gains | 50, cold | 12 | 1 | all | 390 | 17.6 | 16.2 | One machine had half of its time stolen |
| 1 | | 120 | 8 | 4 | all | 166 | 7.6 | 9.5 | |
| 1 | | 200 | 10 | 4 | 161 | 2,097 | | | |
| 2 | With most of them | 200, cold | 30 | 4 | all | **196** | 4.2 | 7.6 | All 5,999,638 records verified |
| 2 | | 200 | 8 | 256 | 171 | 1,703 | 4.9 | 9.3 | |
| 2 | | 270 | 6 | 4 | 237 | 935 | 3.6 | 7.3 | |
| 3 | 35eff98b | 200, cold | 30 | 4 | all | **189** | 3.8 | 6.5 | |
| 3 | bae1f6b | 50, cold | 30 | 4 | all | 262 | | | |
| 3 | | 80 | 8 | 4 | all | 196 | | | |
| 3 | | 120 | 8 | 4 | 118 | 380 | | | Waits in the intake |
| 3 | 043c9e89 | 200, cold | 30 | 256 | all | 273 | 4.0 | 6.3 | The small triggers' p99 was 242 |
| 3 | | 200, cold | 30 | 1 | all | 480 | | | The lead moved. All 6,005,327 records verified. |
| 3 | | 270 | 6 | 4 | all | 178 | 3.2 | 4.8 | |
| 4 | 6b30c858 | 200, cold | 30 | 4 | all | **169** | 3.1 | 5.7 | All 5,998,591 records verified. One data machine had 30% of its time stolen. |
| 4 | | 200, cold | 30 | 4 | all | **161** | 3.1 | 5.4 | All 6,000,301 verified |
| 4 | | 200, cold | 30 | 4 | all | **150** | 3.2 | 5.9 | All 6,003,148 verified |

**Of the first four cold runs of 30 s at 200 kHz, all saved everything, and two kept the p99 within 250 ms.** In the one with 480, the leader's machine had a quarter of its time stolen, and the lead moved at about the time when
a profiler began there. In every second after that the p99 was under 190 ms. The release did much better on these machines than the 35 kHz that it had with control machines of 4 cores, so the gain in turn is a little over two.

**On set 4, three cold runs of three met the 250 ms,** each with a new seed, 4 clients and no profiler. Nothing was refused or incomplete, the lead never moved, and the worst second had a p99 of 211 ms.
The two misses had 256 clients and one. Neither was tried again, and no older build ran in turn on these machines, so this does not show that the build is quicker.

At 200 kHz the median wait of 75 ms has 21 in the open job, 6 in relaying, 3 in fetching, 16 in storing and 23 in the commit.

## The roofline

| At 200 kHz | Uses | Would be full at about |
|---|---|---|
| The sequencer | 0.75 cores | 300 kHz. A bare loop would take 0.3 to 0.5 µs for a trigger, so it is far from what the hardware allows. Its profile is flat. |
| The busiest shard | 0.36 | 600 kHz |
| A standby | 0.22 | 800 kHz |
| A data machine | 5 of 8 cores, of which simulated links and the network's tunnel take 1.4 | Not found: 50 kHz cost it nearly as much |

The last column is extrapolated.

## What each change gained by itself

Each comparison is a single pair of trials.

| Change | Before | After |
|---|---|---|
| One reading of the clock in the search for overlooked storage nodes | The clock was 24% of the sequencer at 50 kHz, and 1% in overload | Not measured at 50 kHz again. It cannot have raised the ceiling much. |
| A fixed tick of 30 ms for jobs, with 20 groups and links that wake every 5 ms, at 120 kHz. Not kept, since it makes every quick cluster wait. | Builders, readout and storage nodes took 29.6 cores; p99 166 ms | About half of those; 147 ms |
| **A tick that follows the jobs' own time,** at 200 kHz | 30.4 cores; small triggers' p50 79 ms, p99 153 | 24.3 cores; 81, 180 |
| Uncounted windows in a hash table by frames and modules, not frames alone | 2.7 samples of the profile for each kHz | 2.5 |
| **The same in a queue by trigger number** | Shards 7.5 µs | 7.0. The leader was on another machine, and the sequencer was 4% quicker too. |
| **Prefetching a shard's entries** | 7.0 µs | 6.6 |
| 32 groups in place of 16 | | Not measured alone. It keeps a slow host's neighbours out of its group. |

The tick buys room on the data machines, and not a shorter wait. The wrong guess about the windows was that exact claims were the cost. At 200 kHz dozens of triggers have the same frames, and all but the first
were indeed counted. But the table that spared them missed the cache as often.

## A lost rack, and five hosts that stutter

At 100 kHz one rack was cut off, and five other hosts ran for 150 ms in every 500. The waits are those of triggers that needed none of them.

| | Refused, of all triggers | Their p50 and p99, ms |
|---|---|---|
| Set 2, before trouble was kept local | 573,000 | 149, 826 |
| 043c9e89 | 266,000 | 74, 860 |
| Set 4, 6b30c858, with a profiler on the sequencer | 0 | 83, 394 |
| The same with no profiler, beside a check of an earlier run | 17,016 | 75, 254 |
| The same, beside that check and a reader | 17,496 | 87, 321 |

**The first two trials missed both aims, no refusal and 250 ms.** In the second trial the p99 stayed under 200 ms until the rack was given up. Then the leader stalled for two seconds, and afterwards it was 270 to 560 ms.
Half of the sequencer went into [searches for copies](bugs/511-a-search-for-copies-is-quadratic.md). With the rack still cut off, a sample of 20,480 records of an earlier run verified.

### With the cheaper search

**The stall is gone, and no trigger was refused that needed only healthy hosts. The p99 of 250 ms is still missed, in all three trials.** The faults began about 2 s into the 30, where they had begun at 5, and the rack was given up 10 s later.
The build has other changes too, so the search's own gain shows only in the profile. There were three trials and no calm ones in turn.

All the refusals came two to four seconds after the cut, and named the backlog of a module on a lost or slowed host. 043c9e89 had 3,483 of that kind.

The slowest seconds are those in which the rack is given up. Their p99 reached 520, 373 and 495 ms, where it had been 2,248, and was over 250 for six, two and two seconds. All other seconds were under 250, but for two in the last trial, with 296 and 266.

| Share of the sequencer, with what each calls | The 6 s around the giving up: 947 samples | The next 11 s: 1,629 |
|---|---|---|
| Taking the shards' reports, `Shards::take` | 23% | 31% |
| Admitting triggers, `Judge::on_batch` | 16% | 11% |
| `Leader::release_saved` | 10% | 16% |
| `BlobReader` | 6% | 0.2% |
| `malloc`, within these and others | 12% | 18% |
| Page faults, likewise | 9% | none |
| The clock, likewise | 3% | 1% |

The sequencer was about 80% busy in those 6 s. The likely cause of the slow seconds is that ten seconds of triggers that waited for the rack are built and logged at once, beside the new ones. That is a guess: pacing them was not tried.
No single function stood out enough for a small change.

**Saved records read meanwhile.** In the last trial a reader asked 13 times for 100 random records of the earlier run with their samples, ten of them after the cut. All came, in 1.2 to 2.4 s for each hundred.

`pluck verify` of a 300th of that run failed all four times that it overlapped the faults under load, and took 15 to 21 s in place of 4. Its reasons were kept for two of them, with 31 and 41 faults. The 20 that each
printed were packs whose copies could not be checked, since the lost rack did not answer. Just after the load, with the rack still cut off, the same four parts verified, with the same counts of fragments.

## The release with 256 clients

A fifth set of machines ran 7fb9f447 three times at 200 kHz for 30 s. All three missed: they saved 199, 103 and 189 kHz, refused 0, 2,798,591 and 27,859 decisions, and had a p99 of 457, 2,298 and 8,120 ms.
Between the first two, bae1f6b saved only 47 of 80 kHz. So these machines may have been slower than the earlier sets, but a regression is not ruled out. No result of a verification was kept.
