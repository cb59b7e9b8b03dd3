# The median wait

## The problem

On 150 and 200 shared machines at 20 kHz, small triggers waited 60 to 99 ms at the median. A round trip took 1.7 ms there and a sync 0.4 ms, so six round trips and two syncs need 11 ms.
The machines were seven eighths idle. The stages' medians were 9 ms in the open job, 5 in relaying, 0.5 in fetching, 16 in storing and 15 in the commit.

Four waits in that were made on purpose, each to save processor time on a machine that had none to spare. None asked whether this machine had any.

## What changed

| Wait | Was | Is | Why it had been so |
|---|---|---|---|
| A small job for its tick | As long as the group's jobs take, up to 40 ms | The same, but at most ten times what the group's slowest host usually needs to fetch a part | [Twenty hosts on eight cores](ten-racks.md) took 30 cores without it, and 24 with it |
| A pack for its sync | 10 ms from the last | Four times as long as an append takes, from 2 to 10 ms | [A sync costs more than a megabyte](the-cost-of-a-stored-byte.md) |
| An entry for its page | 7 ms from the last | 2 ms between 2 and 4 MB/s of log, rising to 7 ms at 0.6 and at 14 MB/s. 7 ms on a single host. | [etcd took 1.1 to 1.6 cores](the-leaders-thread.md) at 3 ms |
| The news of a commit for the third copy | It left once the first two were synced | It leaves with them, for pages of up to 64 KiB | [Three copies share one port](the-end-of-the-log.md) |

Fetching is the one stage that needs only the host's own processors. It took 0.5 ms on the idle machines and 3 ms on the crowded ones, so the new rule gives them 10 and 30 ms. Builders report that time already, so no message changed.

The models in `tests/model` store a page's three copies in any order, and so had already checked the early third copy. It counts only once the page is on two other nodes, and not if its node was doubted meanwhile.

## What each gains

The scenario `TheMedianWaitIsAFewTimesTheRoundTripsAndSyncs` plays 20 kHz on six simulated hosts with that round trip and ports of 113 MB/s. Steps take no time there. These are means of six seeds' medians, in ms.

| Change | By itself | All but it |
|---|---|---|
| None, and all | 29.7 | 24.9 |
| The sync | 26.4 | 27.9 |
| The page | 28.4 | 26.2 |
| The third copy | 28.8 | 25.3 |
| The job | 29.7 | 24.9 |

Its jobs take under 20 ms, so the old rule never stretched their tick, and it cannot show that gain. On the real machines they took 22 ms.

Real processes ran in turn with 972fa891, three times each, on a 32-core AMD EPYC that ran nothing else: 600 modules with few bytes on 30 loopback hosts, with disks in memory and four clients. This was with all four changes.

| Load | Build | p50, ms | p99 | Storage nodes' cores | Builders' | Trigger nodes' |
|---|---|---|---|---|---|---|
| 20 kHz for 3 s | 972fa891 | 26, 25, 26 | 34, 34, 34 | 1.6 | 2.6 to 2.7 | 1.0 to 1.1 |
| | Now | 17, 17, 17 | 26, 25, 25 | 1.8 to 1.9 | 2.4 to 2.5 | 1.1 |
| 250 kHz for 4 s | 972fa891 | 33, 32, 33 | 49, 45, 46 | | | |
| | Now | 24, 25, 24 | 37, 39, 35 | | | |

## What they cost

Apart from those cores, these are reckoned and not measured.

- **Pages.** One is written at a time, so between hosts they follow each other at about 4 ms, not 2. At 20 kHz that is 250 a second in place of 140, with as many swaps, and under 1 MB/s more of headers and padding on each of three disks.
  A storage node's index grows with them until they are freed. From about 140 kHz, and below 6, nothing changes.
- **Syncs.** A data host gets about two packs in a tick, so a quick disk syncs 200 times a second in place of 100. A slow or busy one keeps the 10 ms.
- **Jobs.** Up to four times as many packs, but only where every host of the group fetches a part within 2 ms.

## Wrong guesses, and what was left

- The list of suspects had the job, the page and the third copy. The sync was not on it, and gains more than those together. A host's own pack and its partner's come in the same tick, so one of them always waited the whole 10 ms.
- The bookmark's sync still follows the page's. Together they would save one sync, but a power cut between them would look like lost pages.
- Committing on any two of the three copies was not tried. It would make data hosts the first choice of everybody who reads the log.
