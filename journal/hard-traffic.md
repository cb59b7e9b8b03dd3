# Hard traffic

## The problem

972fa891 handled several kinds of valid traffic badly: long windows, old retries, many hits, many triggers on all modules, and decisions that are late by differing times. Each should hold at its own rate. At five times that, the excess should be `busy`, and all should be normal 2 s later.
Only a program outside the project could play them, and nobody knew which were still cliffs once the leader had [rows](rows.md).

`pluck bench` now plays them all, and `bench/hard-traffic.py` gives a verdict for each. A replay needs no talk between clients: the decisions that are sent twice are a slice of their own, which both clients generate from the seed.

**Except [at the end](#on-a-quiet-machine), all figures here are from a machine with a load of 100 to 250 on 32 cores.** So they are processor times, at rates that fit, and say nothing of whether the full rates hold. "Five hosts" is 100 modules on five loopback hosts and four cores. A sixth of a rate gives each of them the load that it has among 30.

## What each case was, and what was done

| Case | On rows, before | Done |
|---|---|---|
| Windows of 21 ms | No cliff. The sequencer took 0.9 µs and the shards 2.7, against 0.7 and 1.4 for 100 µs. | Nothing |
| Longer windows | At 500 ms each module's shared window had its own list of the same 500 packs | A group's windows share one list |
| Retries after 3 to 8 s | Each was sought in the log, so a trickle had all of it read twice | The index keeps them |
| 400 hits | No cliff was found at its own rate. Decoding the hits is 12% of the leader's time, on the porters, and each record takes 9 kB of disk. | Nothing |
| 5% on all modules | The shards take 7.3 µs, and by arithmetic the data hosts copy twice the fragments of plain traffic at 250 kHz. By their bytes these triggers are small, so they shared the small ones' class. | A flood of them is bulk |
| Late by 0 to 8 s | A quarter of a readout node's time went to inserting ranges into sets | Sets join in one pass, and claims are put off as long as each can afford |
| Bursts of 50 ms, one timestamp, replays within 1 s, one dominant sender, 2% laggards | All held at 15% of their rates on 30 hosts | Nothing |

### Long windows

`bench-sequencing` with 30 hosts, three shards, one channel at 40,960 ns, and 200 kHz on three of 600 modules. Times are ns for each trigger, in single runs side by side.

| Window | Bytes of log, before | After | Sequencer, before | After | Shards, before | After |
|---|---|---|---|---|---|---|
| 100 ms | 123 | 93 | 1,615 | 969 | 8,572 | 6,979 |
| 500 ms | 471 | 135 | 4,293 | 2,368 | 13,096 | 13,520 |

**The shards gain little.** Their time goes to walking each new window through the coverage, a slot and a job at a time, and missing the cache at each. A window that began from its predecessor's tasks would spare that. It was not built.
One window for a whole group was rejected on paper, since all its triggers would wait for one late link.

### Retries

Five hosts at 50 kHz, with 300 retries a second that are 3 to 8 s old, twice each. Nothing else differs.

| Build | Retries' p50, p99, ms | Others' p99 | The leader's workers, cores |
|---|---|---|---|
| Entries for a quarter of the retention | 545, 948; 474, 814 | 222, 201 | 0.10, 0.09 |
| For all of it | 9, 31; 7, 30 | 133, 154 | None |

That costs 36 bytes for each trigger of the last 12 s, on each trigger node, up to 300 MB. Keeping only the trigger's number would take a quarter of that and name the page, but 300 retries a second still name every page.

**Retries after 13 to 18 s are still sought,** and waited 365 and 755 ms. The others' p99 was 164. Workers decode the pages, but the sequencer receives them.

### Late decisions

In a profile of five hosts that had fallen behind, `memmove` and `RangeSet::add` took 26% of the readout nodes. Adding one set to another inserted each range by itself, and so did noting a copied frame as settled. Both are quadratic once the ranges lie between each other, which is just when the nodes are short of time.

A window with under 2.75 s of buffer left was claimed at once, which is a tenth of those that are late by 0 to 8 s. There are now four delays, of 750 down to 94 ms, and a window gets the longest that leaves it 2 s. By arithmetic, a fortieth is claimed at once.

| Five hosts at 42 kHz | Readout nodes, cores |
|---|---|
| Before | 0.86, and it fell behind |
| Sets join in one pass | 0.30 |
| All | 0.21 |
| Prompt traffic at 53 kHz | 0.13 to 0.15 |

These are single runs, and builders learnt to read small frames themselves between the first two. So they do not show what each change gains.

The rings are longer than the buffer by 0.6 s, and counting that would put off all windows up to 8 s. It was left as slack.

### Triggers on all modules

Making them all bulk was rejected. `mixed` has 200 a second at 200 kHz, which would give every group a second job at nearly every tick. They are bulk only from about 250 a second, while they have twice the windows of all others. Admission decides that, since it must also refuse them for the bulk backlog, and tells the shards.
They are not bulk [beside a huge trigger](bugs/1811-a-huge-trigger-stops-a-flood.md), and their builders get [no more time](bugs/1810-a-stuck-builder-holds-a-flood-for-15-s.md) than for normal jobs.
Only the simulator shows the gain: with the bulk class held up, small triggers wait under 100 ms and none is refused.

**It does not help if the leader's own thread is the limit.** A client's decisions are judged in their order, so its small ones then wait in the intake with its wide ones. With 30% on all modules, five hosts showed that: 1.2 s for both kinds.

### At five times the rate

A late decision that waited 2 s in the leader's queue had left the buffer by then, and was refused as `too_late`. That sends the operator to the sender. It is now `busy`.

On five hosts at 8% of the rates, all twelve cases held, and eleven passed at the peak. `late` was not normal 2 s after it, with a generator that was late. Only two of the peaks were high enough for refusals.

On 30 hosts at half of the rates, the leader's first thread got a fifth of a core, and none of five cases recovered, plain traffic among them. With 400 hits the generator itself was late, and waits reached 10 s. That looked like a cliff.

It was then played twice on four busy cores, at 20 and 40 kHz with a peak of five times that. Waits reached 12.4 and 8.0 s, but the generator sent up to 8.7 and 5.8 s late, and no decision spent over 2.8 s in the leader's intake.
In the first run the Throttle was traced. It gave each session a credit once its queue was 2 s old or crowded its porter, as it should. The leader was also replaced once. In the second, the clients' 256 MiB of open decisions were full, which held the generator back for 5.4 s.
A porter decodes all hits even of a decision that is then refused as late, so a queue that has formed goes slowly.

## On a quiet machine

`bench/hard-traffic.py PLUCK` ran c728da63 twice, on quiet virtual machines of 32 cores (AMD EPYC), unverified. Their processors waited 43 and 23 s in all for their host's, in runs of 204 and 187 s. Each cell has both runs, and bold marks a miss.

| Case | kHz | p99 at that rate, ms | At five times: saved, kHz | `busy`, % | Normal after, s |
|---|---|---|---|---|---|
| `plain` | 200 | 60, 54 | 772, 989 | 0, 0 | 1, 0 |
| `windows` | 200 | 50, 48 | 747, 794 | 0, 0 | 1, 1 |
| `long_windows` | 200 | 118, 175 | 43\*, 39 | 77, 76 | 1, 1 |
| `retries` | 320 | 45, 59 | 930, 862 | 10, 19 | **Over 2**, 2 |
| `replays` | 100 | 37, **266** | 850, 698\* | 0, 0 | 0, 2 |
| `hits` | 100 | **566, 2,215**\*; 63,000 refused in the second | 41\*, 42\* | 78, 79 | **Over 2, over 2** |
| `all_modules` | 100 | 51, 70 | 363, 294 | 0, 0 | **Over 2, over 2** |
| `late` | 150 | 92, 71 | 177, 178 | 64, 64 | 1, 1 |
| `late_recovery` | 250 | **2,064, 2,038**; 595,000 and 578,000 refused | 154\*, 147\* | 73, 73 | **Over 2, over 2** |
| `bursts` | 200 | 43, 53 | 961\*, 914\* | 0, 0 | 0, 1 |
| `one_sender` | 200 | 44, 42 | 624, 635 | 0, 0 | **Over 2, over 2** |
| `laggards` | 200 | 110, 42 | 572, 591 | 0, 0 | **Over 2**, 2 |

A star marks a trial whose generator was late. A trial ends 3 s after its peak, so it does not show how long "over 2" lasts. At the peaks every refusal was `busy`, and no trial had a failed check.

**The target is missed.** Five cases passed both parts in both runs.

- **400 hits are still a cliff.** A decision takes the porters 15 to 17 µs and the sequencer 5 to 6, against 3 and 2 for plain traffic. At the peak it saves less than half of its own rate.
- **Late decisions do not hold at 250 kHz.** The sequencer takes 3.9 µs for each, which is a whole core.
- **Long windows collapse during the peak,** to a fifth of their own rate, though they pass.

## Wrong guesses

- **That 400 hits were no cliff at their own rate.** The busy machine could only play a part of that rate.
- **That `windows` was still a cliff at 21 ms.** Windows with little company had already stopped sharing.
- **That how many claims are put off was the main cost of late decisions.** Inserting ranges was the largest item in the profile.
