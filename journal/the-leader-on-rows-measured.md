# The leader on rows, measured

This compares 049bdfec with 5c0f736b, which has rows, the scribe and [whole batches](whole-batches.md), and all else that came between. Each ran three times, in turn, on 32 cores, with new seeds.
The machine's own host held its processors back in the first run of each build, and in the third of 5c0f736b: for 20, 43 and 23 s in all, against 1 to 4 in the others.

## `mixed` on 30 loopback hosts

`taskset -c 12-17 many-hosts.py run build/pluck --hosts 30 --control-cores 0-11 --data-cores 18-31 --rate R --clients N --seconds 10 --no-verify`. Times are for each decision, refused ones included.

| Offered, kHz | Clients | Build | Saved, kHz | Refused, thousands | p99, ms | Sequencer, µs | It is busy, % | Shards, µs |
|---|---|---|---|---|---|---|---|---|
| 500 | 4 | Before | 306, 384, 373 | 1,425, 851, 1,202 | 2,122, 2,021, 2,021 | 2.29, 2.11, 1.99 | 96, 96, 96 | 2.88, 2.58, 2.35 |
| 500 | 4 | After | 402, 496, 497 | 903, 0, 0 | 2,365, 429, 339 | 1.83, 1.69, 1.58 | 88, 83, 78 | 4.14, 2.45, 2.30 |
| 500 | 256 | Before | 184, 239, 276 | 2,850, 2,487, 1,822 | 2,105, 2,088, 2,080 | 2.12, 2.02, 2.24 | 88, 94, 95 | 2.33, 2.18, 2.40 |
| 500 | 256 | After | 393, 496, 496 | 702, 0, 0 | 2,181, 306, 379 | 2.01, 1.81, 1.77 | 89, 88, 87 | 3.42, 2.49, 2.67 |
| 750 | 4 | After | 470, 682, 499 | 2,333, 0, 1,474 | 3,238, 1,342, 2,634 | 1.37, 1.39, 1.53 | 91, 93, 92 | 2.66, 2.66, 3.26 |
| 750 | 256 | After | 372, 439, 439 | 3,605, 2,697, 2,469 | 2,105, 2,231, 2,516 | 1.28, 1.36, 1.45 | 89, 91, 92 | 1.99, 2.39, 2.82 |
| 1,000 | 4 | After | 549, 622, 525 | 4,292, 3,100, 4,513 | 2,139, 2,264, 2,885 | 1.00, 1.07, 0.99 | 94, 94, 92 | 1.46, 1.84, 2.05 |
| 1,000 | 256 | After | 427, 495, 371 | 5,614, 4,526, 6,199 | 3,489, 2,231, 3,707 | 0.97, 1.05, 0.96 | 90, 92, 91 | 1.60, 1.69, 1.49 |

**No rate held, and 1 MHz is missed by about half.** In two runs of three, 500 kHz had no refusal, from 4 clients and from 256, but its p99 was over 250 ms. No record was incomplete. One further run of 2 s at 750 kHz was verified: 1,499,331 records, with no fault.

**Two things are full at once.** From 750 kHz on, the sequencer is 89 to 94% busy. And the data hosts take 12.9 to 13.9 of their 14 cores at every rate, so the waits at 500 kHz may be theirs. We did not tell the two apart.

**256 clients had no limit of their own.** With the generator on other cores, the old sequencer is 88 to 95% busy and waits for no core. The idle quarter of [the earlier runs](porters-make-batches.md#on-a-quiet-machine) was most likely time in the kernel's queue.
In overload, 256 clients still get less saved than 4.

## The threads alone

`bench-sequencing --array --seconds 1 --rate 1000000`, in ns for each trigger.

| Clients | Sequencer, before | After | Shards, before | After | Porters, before | After | Scribe |
|---|---|---|---|---|---|---|---|
| 4 | 1,532, 1,775, 1,568 | 995, 1,107, 803 | 2,789, 3,187, 2,791 | 2,219, 2,292, 1,860 | 483, 517, 475 | 644, 629, 564 | 296, 297, 260 |
| 256 | 2,013, 2,277, 1,739 | 1,035, 1,131, 1,104 | 3,440, 3,796, 2,858 | 2,579, 2,801, 2,557 | 527, 545, 477 | 676, 690, 700 | 333, 329, 321 |

**0.5 µs is missed.** And in the cluster at 500 kHz the sequencer takes 0.6 to 1.0 µs more than here. We have no profile of that on a quiet machine, and it is the first thing to take.

## 250 kHz, late by 0 to 8 s

As in [the cost of claims](the-cost-of-claims.md), on 16 cores, unverified. No run had an incomplete record or a takeover.

| Build | Saved, kHz | `busy`, % | p99, ms | Sequencer, cores | Readout nodes, cores |
|---|---|---|---|---|---|
| Before | 159, 178, 213 | 23, 15, 11 | 2,122, 1,929, 721 | 0.89, 0.91, 0.91 | 2.7, 2.8, 2.2 |
| After | 229, 231, 247 | 7.6, 6.7, 0.7 | 356, 316, 221 | 0.72, 0.73, 0.69 | 3.4, 3.5, 2.7 |

It still does not hold. The data hosts take 7.4 to 7.8 of their eight cores. An earlier build saved 224 to 239 kHz on another day, so only figures that were taken in turn can be compared.

## The rate that holds, and the cluster's profile

The same command on 08ada396, on a quiet machine, unverified.

| Offered from 4 clients, kHz | Holds |
|---|---|
| 400 | In three runs of three, with a p99 of 222, 174 and 209 ms |
| 450 | In two |
| 500 | In none |

The sequencer's time is 60% Pluck's code, 23% the kernel's and 14% malloc's. It is flat otherwise: `Numbering::add` has most, with 5 to 6%.
The data hosts' 14 cores are full: builders take 31%, links 25, readout nodes 21 and storage 18. [The next steps](the-leader-at-a-megahertz.md) start from here.
