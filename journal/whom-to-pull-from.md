# Whom to pull from, and links that keep time

## The problem

[On 40 data machines](where-the-time-goes-on-40-machines.md) no rate held. At the bytes of 20 kHz the tail was the simulated links' lag, and at those of 100 it was a group with four sick hosts.
Pulling from that many also sent up to 0.53 bytes between hosts for each one kept. And the lead stayed on a machine with three of eight cores stolen.

## The questions for 44 machines

Stolen cores delay a machine's network and memory as well as its programs, which one machine cannot imitate.

1. With up to four sick hosts in a group, which gives the shortest tail, and for how many bytes: stand-ins of the group, stand-ins of other groups, no cap on pulls, pulling from only the two slowest, or from none?
2. Does BBR hold a sick host back, where CUBIC would not?
3. Do simulated links keep time if their threads help each other, or wake less often? What makes them cheaper on these processors?

[A patched build](whom-to-pull-from.patch) of 08ada396 drew all its rules anew every 4 s, during 124 s at the bytes of 50 kHz and 100 s at those of 80. The shape was that of the last trial, and no run was verified.
An average group had 3.3 slow hosts. Two earlier loads were lost, because the patch itself crashed the leader.

## What each change gained

Times are those of a job, from its creation to its report, without the first 0.7 s of each turn. Each figure is the change of a turn's p50, p90 and p99 in percent, by a regression of their logarithms that also fits each group's drift.
**The standard errors are 5 to 16 points, so only the bold ones stand out.** The rule as it was had 53 / 113 / 229 ms at 50 kHz, and 62 / 300 / 1,628 at 80.

| Against pulling from up to four, by stand-ins of the group | 50 kHz | 80 kHz | Bytes sent for each one written |
|---|---|---|---|
| As it was | | | 0.64, 0.67 |
| Only from the two slowest, and the others are spared | −3, −4, −7 | −16, −18, −15 | 0.59, 0.60 |
| From none, and all are spared | +16, +25, +16 | −22, −21, −26 | 0.50, 0.51 |
| Stand-ins of other groups as well | **+28, +56, +77** | | 0.63 |
| The job's builder pulls from all, with no cap | −1, 0, −9 | | 0.67 |

| Other switches | 50 kHz | 80 kHz |
|---|---|---|
| CUBIC for BBR | −6, −5, −1 | 0, −7, −11 |
| A late part never goes back to a sick host, or is made twice | +1, +4, +1 | +11, +21, +14 |
| Spells are renewed in an overload too | −1, +10, +15 | |
| The links' threads help each other | −8, −12, −14 | |
| They wake every 4 ms, and not each one | 0, +8, +13 | |

- **Other groups' stand-ins lost.** We had guessed that six hosts were too few to carry four. But a builder of another group may have a sick host of its own to pull from, and then the two take turns.
- **No cap gained nothing** this time. So letting several hosts answer one builder until packets are lost was not built: it could gain no more, and would drop packets.
- **CUBIC was not kept.** Its gain is within the noise, and it [drops ten times as many packets](incast.md) behind a shallow queue.

## What limits a sick host

The sickest machines had 5 to 6 of their 8 cores stolen, and **got about 1.6 cores in all, whatever they asked for.** About one of those was user time, most of it the simulated links'.
Such a host had to send about 58 MB/s at 80 kHz. While it made its own parts it sent 60 to 76. Once pulls had fallen behind, it sent 31 to 51, and its group's jobs took 0.4 to 1.2 s.
Both turns with no pulls that met such a backlog worked it off, though one began in a third. We did not find out why pulls fall so low: the readout node's single thread, or the windows that shrink when replies are late.

## The choice

Up to two fifths of a group still rest, and get no jobs and no copies. **Only the slowest quarter are pulled from,** which bounds the network at about 0.49 bytes for each one kept.

Two exceptions were added after the trial, and so were not compared with anything on real machines:

- A host whose pulls take over 200 ms on average, and longer than its own parts did, makes its own parts again.
- A host whose own parts take over 100 ms is pulled from even beyond the quarter. Its builder or its disk may be the fault, which a pull avoids altogether.

## The links

**A thread now writes any links that are 7 ms late.** There are as many reserve threads as regular ones, or two, which look every 10 ms. A core that is away then holds up only the links in its hand, and slow memory gets twice the threads.
A job's wait for links fell from 33 to 0 ms at the p90 and from 96 to 34 at the p99, and the jobs with a retry from 1.3 to 0.4%.

**The generator is bound by arithmetic, and not by memory as we had guessed.** On five of the machines it made 10 to 14 GB/s in the cache, and 9 to 13.5 in a gigabyte of fresh lines. Streaming stores, prefetching and huge pages changed little or nothing, and a streamed copy lost a third.
So it now leaves out the hash's last step, which cannot change the five bits that are used, and shifts once for all channels of a sample. The values are the same. In the cache of the build machine that gave 37.5 for 27.6 GB/s with AVX-512, and 14.9 for 11.7 with AVX2.

Not to rewrite the rings at all would cost nothing. But then `verify` could not tell an overwritten sample from the right one.

## The lead

A leader's threads lose far less than a third of their time on a machine with a third of its cores stolen, since they sleep much. Its commits still take twice as long.
So trigger nodes now read the kernel's count of stolen time. The lead moves once 30% were stolen in each of four seconds, to another machine that had at most 6% in each. The usual rests keep it from going round.
A hand-over is felt, so shorter spells are sat out. On these machines a standby's theft shows even though it has little to do: 3.1 to 4.1 cores on the sick ones.
