# What stands behind the leader at 1 MHz

## The problem

With 600 modules on 30 loopback hosts and few bytes, 500 kHz filled the data hosts' 14 cores. A trigger of `mixed` has about 40 fragments of a dozen bytes, so the cost is in ranges, pieces and messages.

A profile of one group showed where:

- **Builders** spent 14% on sorting and joining the same ranges in each of a job's ten parts, 15% on encoding and decoding them, and 20% in malloc.
- **Readout nodes** copied all samples, since builders did not map rings of small frames. So each range was also sent, claimed and summed twice.
- **Simulated links** judged each frame of 128 bytes as a write of its own, a thousand times a second, and missed the cache on two lists of claims for each.

## What was done

| Step | Change |
|---|---|
| 1 | A builder maps small frames too, on a host of many striped modules. It waits up to 10 ms for its own links. Before, a window that had only just ended made it throw its copy away and ask the node, at real bytes too. |
| 1 | A job's ranges are joined once. |
| 1 | A simulated link writes up to 2 KiB at once, and a thread of 200 links wakes every 4 ms. That is a cheaper emulation, and no gain for real links. |
| 2 | Parts share their batch's ranges, a module with few bytes becomes its piece in one step, and a builder remembers a pack's ranges encoded. |
| 2 | A ring's writer remembers the first claimed sample, and small frames are prefetched. |
| 2 | Lists of ranges have a codec without unforeseeable branches. The bytes are the same. |

## What it gained

Cores for `mixed` from four clients, unverified, on a quiet machine of 32 cores: twelve for the control hosts, six for the clients and fourteen for the data hosts. The builds ran in turn, with new seeds.
The later one also has that hour's work on the leader, so the waits are not these changes' alone.

| Build | Offered, kHz | Builders | Readout nodes | Links | Storage | p99, ms |
|---|---|---|---|---|---|---|
| 08ada396 | 500 | 4.15, 4.47, 4.56 | 3.38, 2.88, 2.91 | 2.55, 3.10, 3.14 | 3.68, 2.55, 2.55 | 1,485, 251, 206 |
| After | 500 | 4.17, 4.05, 4.09 | 0.46, 0.50, 0.55 | 1.57, 1.52, 1.59 | 4.06, 3.52, 3.28 | 119, 80, 83 |
| After, with an archive | 800 | 4.58 | 0.70 | 1.67 | 4.34 | 131 |
| After | 1,000 | 4.74 | 1.01 | 1.71 | 5.18 | 826 |

Storage counts the control hosts' nodes too. No run had a refusal or an incomplete record.

**1 MHz now fits the cores that 500 kHz filled:** 12.6 against 13.1, which is half for each trigger. At the same rate the gain is only a quarter, since jobs come more often while there is time to spare.
At 1 MHz the data hosts' cores were 15% idle, and triggers waited at the leader's intake. But the p99s of `fetch` and `store` were 92 and 101 ms, so there is little room.

**Each change by itself was not measured.** Step 1 alone, once on a crowded machine with one group at 300 kHz, took the readout nodes from 1.40 cores to 0.23 and the links from 0.90 to 0.78. Builders went from 1.73 to 1.87, with the copying.

**Real bytes cost what they did.** `cpu-per-byte.py --cases paced --modules 1 --dir /dev/shm`, in turn on a crowded machine and verified, gave 0.52, 0.41 and 0.45 GB for each CPU-second before, and 0.51, 0.47 and 0.43 after.

**Storage is untouched, and is now the largest part.** The largest item on those cores, with 12%, is the kernel's copy into files on tmpfs, which a real disk does not have. Nothing else has over 4%.

**What went wrong.** At first builders mapped small frames on every host with enough builders. A paused readout node then holds up no trigger, which many tests rely on, and with few modules there is little to gain.
And the first form of step 2 was quadratic for very wide modules ([1711](bugs/1711-a-wide-striped-module-cost-a-builder-its-square.md)).

## Standbys

In the run at 1 MHz, the busier standby's own thread took 0.31 cores, and both standbys' workers 1.8 together. So they have room, and were not changed. Their lag was not measured.

## The archive

At 800 kHz for 14 s, with volumes of 4 s, archivers took 41 CPU-seconds for 11.2 million records, or 3.7 µs each. At most 3.2 GB waited, and all was archived about 6 s after the load. That is too short to show a steady state, and 1 MHz was not tried.

One process walks and indexes a volume, at about 3 µs for each record. So 1 MHz needs three or four volumes at once, which different archivers take. **The worst gap was the volume's size:** ten minutes would be 600 million records, half an hour of work, and a temporary file of 28 GB.
A volume is now cut at 30 million triggers.

| Option | Verdict |
|---|---|
| Decode the walk's pages on workers | Not built. All decoding, for the walk and the index, is under a fifth of that process, and volumes already run side by side. |
| Shuffle a table's chunk at its end, and not cell by cell | Kept. That work fell from 10% of the profile to 5. `pluck archive` took 3.2 CPU-seconds for a million records before and 3.0 after, once each on a crowded machine, which is within the noise. |
