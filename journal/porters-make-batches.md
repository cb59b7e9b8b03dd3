# Porters make batches

## The problem

One machine saturated at 360 kHz from 4 clients, and at 204 kHz from 256. Each client's messages were an object of their own, with a vector of 184-byte candidates, made on one thread and freed on another.
To keep those few, a porter with many clients held them back for up to 5 ms. It decoded only 128 KiB at a time, and left the rest to workers that the inbox drove: two paths with their own bounds and waits.
And the leader's later steps need columns that all threads can read.

## The options

| Option | Verdict |
|---|---|
| Batches while all is calm, and the inbox's workers under a backlog | Not built. It keeps both paths, and a backlog is when batches matter most. |
| A porter gives what it cannot manage to workers | Not built. Keeping each session's order without making one wait for another is the inbox's machinery again. |
| **A porter decodes everything, one batch at a time, and its sessions take turns** | Chosen. One client can use one core, which is about what encoding costs that client. |
| Moving a connection to another porter when loads change | Not built. Answers on their way would have to move with it. A newcomer counts as busy until it has shown its load, so up to four that start together get a porter each. |

The inbox still has a queue for each session, now of parts of batches, so shares, credits and the reprieve are as they were. The sequencer itself makes a batch, with the same code, of a session's first message and of
rows that a new run has overtaken.

## What this broke, on paper or in a test

- **A backlog could hide in the porter.** Each part now says how long it waited there, and how long the next has. Time in which the porter waited for the sequencer is left out, or a standstill of 0.3 s would have made everybody late.
- **One held session would keep every batch in memory** that it has a row in. After a second its rows are copied back into the form in which they came.
- **A decision of 20 bytes may take 16 KB as a row.** The first design forgot that, and a test of memory at 4,096 modules showed it on reading. Behind 16 MiB of backlog such rows are turned back too.
- **Porters took the last descriptors.** With `ulimit -n 64`, a crowd started four at once, and `pluck status` could not get in. There is now at most one for each 256 files.

## Figures

`bench-sequencing --array --seed 1 --seconds 1.5 --rate 400000`, in ns of processor time for each trigger. These are single runs on a machine with a load of over 100, where repeats differ by a tenth or more. It has no sockets.

| | Porters, 4 clients | Porters, 256 | Sequencer, 4 | Sequencer, 256 |
|---|---|---|---|---|
| Before | 1,215 | 1,748 | 2,973 | 3,658 |
| Batches, and weights that are prepared once for each | 765 | 1,012 | 2,996 | 3,450 |
| Before, with `--seed 2` | 1,287 | 1,547 | 3,155 | 3,326 |
| As landed, with `--seed 2`. Four clients now get four porters, not two, and the shards plan by uses. | 873 | 1,262 | 3,119 | 3,612 |

So the porters take 18 to 42% less. The two changes were not measured apart. The sequencer still unpacks each row into a trigger, and has gained nothing that these runs can show.
**256 clients still cost it a sixth more than 4.**

**Wrong guess: that the sequencer's work for each session was the gap.** In a profile with 256 clients, all the look-ups of sessions, accounts and queues came to about 0.15 µs. With real sockets at 40 kHz, the
porters took 2.0 µs for a decision from 4 clients and 7.8 from 256 before, and 2.7 and 8.4 after, in single runs that were short of cores. By arithmetic that is a read and a write for nearly every decision. Spacing final answers too would save a third of
the writes and add 5 ms to the mean wait. It was not tried.

## On a quiet machine

`many-hosts.py run build/pluck --hosts 30 --control-cores 0-9 --data-cores 10-31 --rate 500000 --seconds 6 --no-verify --clients N`, on 32 cores, in turn, with new seeds. "After" is 496043ae, which has all changes since 972fa891 and not only this one.
Times are µs for each decision, refused ones included. "Others" is the porters and the workers together.

| Clients | Build | Saved, kHz | Refused, thousands | p99, s | Sequencer | It is busy, % | Shards | Others |
|---|---|---|---|---|---|---|---|---|
| 1 | 972fa891 | 403, 470, 466 | 0 | 1.5, 0.5, 0.5 | 2.40, 2.08, 2.08 | 95, 96, 95 | 5.23, 4.03, 3.86 | 0.91, 0.75, 0.76 |
| 1 | After | 379, 457, 459 | 0 | 1.9, 0.6, 0.5 | 2.49, 2.14, 2.13 | 92, 96, 96 | 2.79, 2.96, 2.83 | 0.77, 0.65, 0.65 |
| 4 | 972fa891 | 344, 409, 439 | 762, 0, 0 | 1.5, 1.4, 0.8 | 2.00, 2.32, 2.19 | 90, 93, 94 | 4.37, 4.85, 4.22 | 1.02, 0.99, 0.96 |
| 4 | After | 337, 399, 358 | 678, 0, 312 | 2.0, 1.6, 2.0 | 2.11, 2.39, 2.34 | 89, 94, 91 | 2.42, 2.91, 2.69 | 1.23, 1.14, 1.23 |
| 256 | 972fa891 | 192, 216, 250 | 1,779, 1,619, 1,441 | 1.9, 1.6, 1.3 | 1.53, 1.63, 1.63 | 70, 74, 76 | 2.89, 3.01, 3.09 | 2.68, 2.67, 2.76 |
| 256 | After | 223, 225, 218 | 1,481, 1,475, 1,441 | 2.1, 2.1, 2.1 | 1.79, 1.85, 1.86 | 76, 79, 76 | 1.91, 1.91, 1.95 | 2.85, 2.92, 2.96 |

**The target of 1 MHz is missed, and the machine saves no more than before.** No run held 500 kHz. With one and four clients the new build saved less in all six pairs: by 2 to 6% in five, and by 19% in one.
The sequencer is in the way there. It is 89 to 96% busy, takes 2 to 7% longer for a decision than it did, and is at over four times its target of 0.5 µs. With 256 clients it takes 13 to 17% longer but is only three quarters busy, and we did not find the limit. We have no profile of either.
With real sockets the porters take more than porters and workers did, except for one client. One porter is enough for that client, though the generator was late in all of its runs with both builds.

`pluck bench --rate 20000 --seconds 10` on `wide` held and was verified in all runs. Its worst p99 was 27, 28 and 27 ms before, and 22, 20 and 22 after. The storage nodes took 0.73 to 0.79 cores, up from 0.54 to 0.58.

[Uses in the shards](uses-in-the-shards.md#on-a-quiet-machine) has `bench-sequencing` before and after this change. Its porters went from 567 and 565 ns to 675 and 501 with 4 clients, and from 682 to 555 with 256, in one run. They had already fallen from 829, 920 and 1,117 through earlier commits.
So the 18 to 42% above may not be this change's alone.

The loads below ran twice in turn on 16 cores, with another cluster under load on the other 16. A star marks a run in which the machine's own host held its processors back. A part of the records was verified after each but the third, and was right.

| Load | 972fa891: kHz (p99, ms) | 496043ae |
|---|---|---|
| 100 kHz with 8 hits | 99 (68), 99 (66)* | 99 (94)*, 99 (66) |
| 100 kHz with 400 hits, from two clients | 84 (299), 69 (316)*; 13% and 28% refused | 84 (822)*, 90 (608); none refused |
| 320 kHz | 318 (301), 268 (1,979)* | 288 (1,061)*, 317 (293) |
| The same, and one in 1,000 again after 3 to 8 s | 279 (1,459), none refused; 217 (2,013)*, 31% refused | 197 (1,971)*, 38% refused; 234 (1,996), 26% refused |

**Neither 400 hits nor old retries hold.** With retries the new build may be worse: of the two undisturbed runs it saved 16% less, with its sequencer at 0.74 cores against 0.90. Two runs cannot settle that, and we have no profile of it.

## Many hits

With 400 hits in random order, a porter took 20 µs for a decision, and sorting their modules was the largest part. A bitmap replaced the sort. It then took 10 µs.
Such a decision still puts 2.6 KB into the log, which is 0.8 GB/s for three copies at 100 kHz.

## Old retries

Workers now decode the pages of a search, up to 16 at a time, and the sequencer gets only the matches. A search still reads whole pages, so [660](bugs/660-refusals-outlast-a-takeover.md) stays open. The runs above show no gain.
