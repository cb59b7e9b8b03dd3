# Readers on many hosts, and beside data taking

All figures are from one shared machine of 32 cores at load averages of 60 to 250, built with GCC at -O2, once each unless stated.
Wall times there vary threefold, and processor times by a third. "Before" is dda0af0, and "after" has the four changes below.

## Every interface

`bench/interfaces.py PLUCK --records N --rate R [--hosts 30]`, with fresh random decisions each time. The striped cluster has the
detector of `wide` on 30 loopback hosts. Cells are wall seconds, with the client's processor seconds in brackets.

| Interface | `wide`, 1,000: 88ce916 | Before | `wide`, 100,000: 88ce916 | Before | After | Striped, 40,000: 88ce916 | Before | After |
|---|---|---|---|---|---|---|---|---|
| `submit` | 0.05 (0.02) | 0.09 (0.03) | 2.15 (0.49) | 2.07 (0.63) | 2.25 (0.55) | 2.06 (0.50) | 2.12 (0.45) | 2.34 (0.41) |
| `list --json` | 0.02 (0.01) | 0.05 (0.03) | 0.23 (0.12) | 0.13 (0.09) | 0.27 (0.12) | 0.12 (0.09) | 0.19 (0.12) | 0.19 (0.06) |
| `list` | 0.03 (0.01) | 0.04 (0.02) | 0.34 (0.26) | 0.22 (0.19) | 0.56 (0.26) | 0.17 (0.13) | 0.12 (0.10) | 0.38 (0.14) |
| `list --json --module` | 0.02 (0.01) | 0.07 (0.03) | 0.13 (0.06) | 0.10 (0.05) | 0.14 (0.07) | 0.08 (0.05) | 0.10 (0.06) | 0.19 (0.05) |
| `list --json --type` | 0.03 (0.02) | 0.05 (0.03) | 0.13 (0.07) | 0.10 (0.06) | 0.09 (0.04) | 0.09 (0.05) | 0.06 (0.05) | 0.23 (0.06) |
| `list --json --key` | 0.02 (0.01) | 0.06 (0.03) | 0.05 (0.03) | 0.05 (0.03) | 0.07 (0.04) | 0.08 (0.04) | 0.05 (0.04) | 0.13 (0.03) |
| `list --json --at` | 0.03 (0.02) | 0.05 (0.02) | 0.04 (0.02) | 0.04 (0.02) | 0.06 (0.02) | 0.07 (0.03) | 0.04 (0.03) | 0.13 (0.02) |
| `list --json --from` | 0.03 (0.01) | 0.05 (0.02) | 0.05 (0.02) | 0.07 (0.03) | 0.05 (0.02) | 0.06 (0.03) | 0.04 (0.03) | 0.16 (0.03) |
| `get --json` | 0.02 (0.01) | 0.04 (0.02) | 0.03 (0.02) | 0.04 (0.02) | 0.10 (0.02) | 0.06 (0.02) | 0.05 (0.03) | 0.13 (0.03) |
| `get --json --module` | 0.03 (0.01) | 0.09 (0.03) | 0.58 (0.40) | 0.42 (0.33) | 0.95 (0.32) | 0.68 (0.51) | 1.24 (0.81) | 3.66 (0.99) |
| `get --json --from 0` | 0.04 (0.03) | 0.07 (0.04) | 1.41 (0.93) | 1.36 (1.20) | 1.91 (1.02) | 1.13 (0.94) | 3.60 (2.53) | 4.83 (2.37) |
| `explain` | 0.04 (0.01) | 0.05 (0.02) | 0.06 (0.02) | 0.03 (0.02) | 0.06 (0.02) | 0.05 (0.02) | 0.06 (0.03) | 0.12 (0.03) |
| `explain --key` | 0.03 (0.01) | 0.05 (0.02) | 0.13 (0.03) | 0.07 (0.03) | 0.09 (0.04) | 0.09 (0.04) | 0.08 (0.04) | 0.19 (0.05) |
| `livetime` | 0.03 (0.01) | 0.04 (0.02) | 0.06 (0.02) | 0.04 (0.02) | 0.03 (0.01) | 0.05 (0.02) | 0.03 (0.02) | 0.09 (0.02) |
| `replay --json` | 0.04 (0.02) | 0.04 (0.02) | 0.16 (0.09) | 0.15 (0.12) | 0.33 (0.12) | 0.13 (0.09) | 0.14 (0.08) | 0.30 (0.09) |
| `verify` | 0.07 (0.06) | 0.10 (0.08) | 1.44 (1.31) | 1.23 (1.64) | 1.91 (1.89) | 0.77 (1.38) | 1.79 (3.34) | 2.67 (3.43) |
| Python: `records` | 0.01 (0.00) | 0.03 (0.01) | 0.50 (0.32) | 0.22 (0.19) | 0.81 (0.34) | 0.12 (0.10) | 0.18 (0.13) | 0.37 (0.15) |
| Python: `waveforms` | 0.02 (0.01) | 0.05 (0.02) | 2.06 (1.33) | 1.49 (1.32) | 2.47 (1.31) | 1.14 (0.98) | 2.57 (1.90) | 3.16 (1.69) |
| Python: `submit` | 0.04 (0.01) | 0.04 (0.01) | 0.88 (0.47) | 0.55 (0.38) | 1.01 (0.52) | 0.31 (0.14) | 0.30 (0.12) | 0.63 (0.15) |
| Python: a follower, after that | 0.03 (0.00) | 0.03 (0.00) | 0.29 (0.16) | 0.20 (0.13) | 0.69 (0.23) | 0.13 (0.04) | 0.16 (0.10) | 0.15 (0.03) |
| Page: newest records | 0.02 | 0.02 | 0.04 | 0.06 | 0.05 | 0.04 | 0.04 | 0.04 |
| Page: by module | 0.02 | 0.03 | 0.07 | 0.09 | 0.04 | 0.04 | 0.05 | 0.03 |
| Page: by time | 0.02 | 0.01 | 0.04 | 0.06 | 0.04 | 0.04 | 0.06 | 0.03 |
| Page: by key | 0.02 | 0.01 | 0.10 | 0.08 | 0.07 | 0.07 | 0.07 | 0.05 |
| Page: picture | 0.02 | 0.01 | 0.03 | 0.02 | 0.04 | 0.03 | 0.04 | 0.06 |
| `export` | 1.62 (1.20) | 0.74 (0.59) | 21.02 (99.01) | 9.79 (79.18) | 30.59 (98.08) | 12.92 (40.97) | 11.15 (40.93) | 35.50 (48.25) |
| `release` | 1.20 (1.02) | 1.05 (0.93) |  | 13.35 (85.60) | 23.88 (97.29) | 11.99 (39.22) | 8.69 (36.36) | 34.81 (45.92) |

On `wide` no difference from 88ce916 stands out of the noise, though `verify` took more processor time in both runs. The worst gap was
reading samples when striped. A record there names about 25 packs, and each fragment of 40 bytes is a piece of its own, with its
own index entry and checksum. On 300,000 records of `mixed` at 20 kHz, in processor seconds:

| Striped, fragments of 40 bytes | 88ce916 | Before | Less work for each pack | And one request a pack |
|---|---|---|---|---|
| `list --json` | 0.35 | 0.71, 0.53 | 0.41 | 0.41 |
| `get --json --from 0` | 6.2 | 21.5, 20.7 | 13.4 | 13.0 |
| `get --json --module 77` | 2.2 | 5.5 | | 5.2 |
| `verify` | 7.7 | 26.9 | 17.5 | 18.6 |

**That is still twice 88ce916,** and the run of 40,000 above gained little. What is left of `get` is flat: planning and playing
17%, `malloc` and `free` 22%, searching indexes 5%, checksums 5%. Sharing one opened list of packs between the records of a batch
is the next thing to try, and was not built.

With fragments of the real size there is no such gap. This is one group of ten hosts, with 64 channels and 6,518 records:

| Striped, fragments of 10 kB | 88ce916 | Before | After |
|---|---|---|---|
| `get --json --from 0` | 4.2 | 4.4 | 4.5 |
| `verify` | 4.6 | 7.6 | 5.8 |
| `export` | 20.4 | 19.8 | 19.7 |

## Less work for each pack

A scan charged each record with all the packs of its page, so few records filled its 32 MiB. `list` wrote out pack names that it never
used. A module whose packs were not in the order of its links was planned in three steps a link instead of one.

## One request a pack, instead of exporting group by group

A scan takes a piece from each pack of a batch in turn, which cost 21 requests a record (`reading-striped-records.md`). Going group by
group would avoid that, but the export's layout and `get`'s output go record by record. So the order stays. When the planned
steps need three quarters of a stretch of a pack, it is fetched at once and kept compressed, in at most half of the cache. In the
unit test, a batch of 13 records that outgrows the cache takes under 3 requests a pack, index included, and each byte is read once.
A batch that does not fit even compressed is still read partly by pieces.

## Who is asked

A read whose two copies were 40 ms late went to all nodes, which on `full` is 153 requests for one, just when the nodes are busy. The others
are now asked once a named node says no, or after six times that patience. Clients dial on demand: among 33 storage nodes, `list` makes 3 connections
to them and `get` of one module's record 13. A first read from a node pays for the handshake, which was not measured between machines.

**One lookup.** Among 2.2 million striped records, five `get`s took 47 to 95 ms with the start of the process. 50 million were not
tried here. They are about 250,000 pages at 20 kHz, and in a model log of 262,143 pages 300 lookups took 7 reads to find the run and at most 14
more for the record (12.5 on average). That is without the client's memory of pages, which saves some. At a round trip of 5 ms, 100 ms would be missed.

## Writes go first

`bench/beside-readers.py` runs `mixed` at 20 kHz on `wide` while a reader goes over an earlier run. The doubling shows in `store`,
and `fetch` does not move. These are medians of two and three rounds, p50 / p99 in ms, before packs were synced at most every 10 ms:

| `store` | No reader | `verify` | `get` | `export` |
|---|---|---|---|---|
| Folders on the disk | 3.8 / 49 | 7.9 / 48 | 6.8 / 38 | 4.6 / 31 |
| Folders in memory | 1.0 / 8 | 2.6 / 31 | 2.0 / 16 | 1.2 / 8 |

So the disk is only part of it. Beside `verify` a node's main thread ran 14% of the time instead of 4%, and waited for a processor 25%
instead of 7%. Readers have connections of their own, and a network was not part of this test. Since the cause is not one resource, the node
limits the time in which clients' reads are under way. Each limit was set in turn on one cluster, for trials of 2 s:

| Beside `verify`: p50 / p99 ms | `store`, 5 rounds | Small triggers | `store`, 7 rounds | Small triggers |
|---|---|---|---|---|
| No reader | 10.5 / 21 | 35 / 67 | 12.6 / 34 | 54 / 142 |
| 64 reads at once | 16.8 / 34 | 53 / 96 | 18.9 / 50 | 63 / 118 |
| 2 at once | 12.6 / 27 | 55 / 95 | | |
| 1 at once | 16.8 / 50 | 52 / 107 | | |
| 1 at once, half of the time | 11.5 / 29 | 44 / 91 | | |
| **2 at once, a quarter of the time** | | | 13.6 / 42 | 55 / 116 |
| 2 at once, a sixteenth | | | 12.6 / 38 | 53 / 93 |

Fewer reads at once did not help reliably, and pauses did. A quarter was chosen so that an export has a chance to keep up with its run,
which was not measured. The p99 of small triggers is noise on this machine, and needs real ones. A fixed rate in bytes was not built, since it
would suit only one kind of disk.

## Not done: `verify --part` still reads the whole log

A pack belongs to the part with the page that first names it, and the first three counts are of the whole run. Both need every page.
Dealing the audit out by blocks of triggers would check some packs twice and change those documented counts. Its reads now yield to the log's writes.
