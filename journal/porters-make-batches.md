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
**256 clients still cost it a sixth more than 4,** and the rate at which one machine saturates was not measured again.

**Wrong guess: that the sequencer's work for each session was the gap.** In a profile with 256 clients, all the look-ups of sessions, accounts and queues came to about 0.15 µs. With real sockets at 40 kHz, the
porters took 2.0 µs for a decision from 4 clients and 7.8 from 256 before, and 2.7 and 8.4 after, in single runs that were short of cores. By arithmetic that is a read and a write for nearly every decision. Spacing final answers too would save a third of
the writes and add 5 ms to the mean wait. It was not tried.

## Many hits

With 400 hits in random order, a porter took 20 µs for a decision, and sorting their modules was the largest part. A bitmap replaced the sort. It then took 10 µs.
Such a decision still puts 2.6 KB into the log, which is 0.8 GB/s for three copies at 100 kHz.

## Old retries

Workers now decode the pages of a search, up to 16 at a time, and the sequencer gets only the matches. A search still reads whole pages, so [660](bugs/660-refusals-outlast-a-takeover.md) stays open. The gain was not measured.
