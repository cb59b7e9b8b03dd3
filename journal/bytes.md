# The byte path: the disk's share, and bytes for each CPU-second

"Quiet" is a 32-core virtual machine (AMD EPYC, ext4) that ran nothing else, though its host had other tenants. "Shared"
is one like it that other builds and tests kept at load averages of 20 to 100. The prototypes are in the three commits
whose subjects begin "Try", before "Remove the prototypes for the byte path".

## Saved bytes against fio

The disk is the limit: in saturated runs all nodes together use a few cores. These runs are of
`bench/disk-share build/pluck /var/tmp 5` on the shared machine, and every record was verified. The target is 0.8.

| `fio` before and after, GB/s | Stored GB/s | Share | Note |
|---|---|---|---|
| 0.87, 1.11 | 1.01 | 1.02 | kept up with all that was offered |
| 1.26, 1.30 | 1.21 | 0.95 | |
| 1.54, 1.35 | 1.53 | 1.05 | |
| 1.94, 0.96 | 0.76 | 0.52 | only 2 s, at a load of 100, with the readout nodes at 3.8 cores |

A later run of 20 s, which the target asks for, [reached 0.72](final-figures.md). The next section says why.

### The stall after 13 GB is the disk's

Runs of 30 s stalled after 13 to 18 GB. `bench/disk-trace` on the quiet machine, before packs were compressed, with the
files deleted between runs:

| Writer | GB/s, and ms a write, before | Knee after, GB | After it |
|---|---|---|---|
| `fio`, 4 jobs of 4 MB, a new machine | 2.1, 3 | 11 | 0.2 to 0.8, 8 to 32 |
| `fio`, the same, later | 1.9, 3 | 13 | 0.5, 12 |
| `fio`, 12 jobs of 256 kB, paced | 0.95, 0.7 | 14 | 0.46, 3 |
| `fio`, 12 jobs of 1 MB, into fallocated files | 1.9, 4 | 13 | 0.45, 17; fast again after 4 s |
| Pluck, `mixed` at 400 kHz | 0.95, 0.7 | 12 | 0.44, 12 |
| Pluck, `bulk` at 4.5 kHz | 1.95, 0.9 | 13 | 0.45, 13 |

The knee comes at the same volume whoever writes, however fast, and in whatever sizes. Nothing was discarded during the
runs, and the filesystem has no journal. It looks like a write cache in the host filling up, which cannot be seen from
inside. Whether the recovery in the fourth row came from `fallocate` or from the host is not known from one run. A run
that rewrote existing files did not get through laying them out in 100 s.

The share of 0.72 was the benchmark's fault. It offered a tenth more than `fio`'s mean, so `fio` used the fast seconds in
full and Pluck did not. Offered the disk's top speed, Pluck stored 19.1 GB in 20 s (0.93 GB/s) and `fio` 19.5 GB (0.97): a
share of **0.96**. `bench/disk-share` now takes its rate from a short burst.
With compressed packs, that script gave **0.93** on the quiet machine: 0.99 GB/s written against 1.18 and 0.96, or
2.53 GB/s of samples, at 14.9 kHz offered. The trace had the same knee in all three of its runs. Neither of these two
runs of Pluck verified its records.

### Chained copies, io_uring, and the size of a write

Quiet; `pluck bench --mix bulk --rate 9000 --seconds 4 --no-verify`, which is twice what the disk takes. There were three
rounds, with 3 s of `fio` before each half of a round. Cores are medians.

| Variant | Stored GB/s, both copies | Builders' cores | Storage's cores |
|---|---|---|---|
| `fio` | 2.07, 1.44, 1.52 | | |
| Builder writes both copies; threads; 256 KiB | 0.87, 1.23, 1.61 | 1.04 | 1.71 |
| Chained copies | 1.58, 1.48, 1.67 | 0.85 | 2.18 |
| io_uring, 256 KiB | 1.56, 1.59, 1.77 | 1.18 | 2.07 |
| `fio` | 1.84, 1.18, 1.46 | | |
| Threads, 1 MiB | 1.93, 1.62, 1.76 | 1.42 | 1.77 |
| Threads, 4 MiB | 1.87, 1.51, 1.71 | 1.45 | 1.65 |
| io_uring, 4 MiB | 1.83, 1.84, 2.05 | 1.52 | 1.75 |

The order was not shuffled, which is a flaw. The first variant always came straight after `fio`, and its 0.87 was the
first use of the machine's memory, with the readout nodes at 4.5 cores instead of 2. The disk itself varied by more than
most variants differ.

- **The builder goes on writing both copies.** In the third round, the only one in which the first row looks undisturbed,
  chaining stored 4% more, and moved 0.3 cores from builders to storage nodes. It halves what a builder sends, which would
  count where a builder's network is the limit; that was not measured. Against it: a slow first node delays both copies,
  and the builder cannot tell which node to write around.
- **Worker threads stay.** io_uring was ahead by about a tenth in the medians, at about the same CPU for each byte, but
  threads with 1 MiB writes get most of that. It would be a second path, since containers often forbid it. The prototype
  also left out the checks of the file's size.
- **Writes are 1 MiB when an append is 4 MiB or more,** which happens when packs queue. Otherwise they stay at 256 KiB, for
  the pages' sake (`storage-writes.md`).

## Building alone, over TCP: level with flesnet

flesnet 1.0 was built with ZeroMQ 4.3.4 and its draft API, and changed only to listen on loopback. It wrote its pattern,
and its consumer dropped each timeslice unread. It computes no checksum on the way. Its figures are for whole runs of 15 GB,
start-up included, which is a little against it; Pluck's are for 6 s after the start. Both ran in turn on the same eight
cores of the shared machine, at load averages of 76, 46 and 28.

| Program | GB per CPU-second | GB/s |
|---|---|---|
| `bench-building` | 0.78, 1.06, 0.76 | 5.4, 7.8, 5.4 |
| flesnet, 2 senders and 2 builders over TCP | 0.81, 0.90, 0.84 | 0.7, 2.0, 1.9 |
| flesnet in one process, with no sockets | 1.73, 1.92, 1.84 | 1.2, 2.8, 2.6 |

So Pluck is level with flesnet over TCP, and not twice as good. flesnet's settings were the best of 14 over TCP (0.39 to
1.11, and one that did not finish) and of 6 in one process (1.12 to 2.02), each tried once: 50 microslices of 20 kB in a
component, and over TCP buffers of 8 and 32 MiB. Pluck's rings are 15 GB, so its samples rarely come from a cache, and its
links write 10 GB/s even when less is fetched.

### The profile

Shared machine, `perf record` over all three roles, before any change. It is in per cent of all CPU time.

| Where | % | Is |
|---|---|---|
| link: the generator | 15 | writing 10 GB/s to memory |
| readout: `memmove` | 11 | ring to reply, from memory |
| readout: the kernel's copy, and zeroing its pages | 9 and 3 | `sendmsg` |
| builder: the kernel's copy | 9 | `recvmsg`, from another core's cache or from memory |
| both: releasing spin locks | 9 | probably wake-ups, which are dear in a virtual machine |
| both: CRC-64 | 4 | |

The rest is a long tail, mostly TCP and the kernel's page allocator. The bottleneck is moving bytes between cores and
memory: a sample is written once and copied three times. Checksums are small, and decoding and claims do not show.

### What was tried

Quiet; `taskset -c 0-7 bench-building --seconds 1.5` with rings of 0.4 s, three rounds. All eight cores were nearly full.

| Variant | GB per CPU-second | GB/s |
|---|---|---|
| As it was | 0.76, 0.77, 0.60 | 5.7, 5.9, 4.6 |
| **Each large reply written at once** (kept) | 0.78, 0.68, 0.92 | 6.0, 5.3, 7.1 |
| and CUBIC instead of BBR, as in all rows below | 0.80, 0.74, 0.81 | 6.2, 5.7, 6.3 |
| Requests of 512 KiB instead of 256 | 0.75, 0.96, 0.96 | 5.8, 7.4, 7.5 |
| Rings in huge pages | 0.92, 0.86, 0.95 | 7.1, 6.6, 7.3 |
| `sendmsg` straight from the ring | 1.02, 1.01, 1.00 | 7.9, 7.9, 7.8 |
| and prefetching the next frame | 1.03, 1.09, 0.92 | 8.0, 8.5, 7.2 |
| and huge pages and 512 KiB instead | 0.99, 0.85, 0.89 | 7.6, 6.6, 6.9 |
| `vmsplice` and `splice` from the ring | 0.67, 0.77, 0.82 | 5.1, 5.9, 6.4 |
| and huge pages | 0.73, 0.76, 0.78 | 5.7, 5.8, 5.9 |

- **Writing at once** cut the sender's kernel copy from 8.6% to 2.3% of the profile, with the checksum's share unchanged,
  but its gain in the total is within the noise.
- **Sending from the ring** gains a quarter, and was not kept. The stamp could no longer be checked after the copy, so only
  the checksum would stand between a paused reader and newer samples. It would still be far from the target.
- **Splicing** was expected to be best, as it leaves one copy. It was no better than three. It was not profiled; it takes
  and drops references to every 4 KiB page, and the prototype pins again whatever the socket did not take.
- **Huge pages** (`MADV_COLLAPSE`) gained about 15% in one pair of rows, and nothing in two others. In one pair of runs on
  the shared machine the start took 8 s longer. Not kept.
- **Larger requests** helped in one pair of rows and not in the other. Not kept.

## Building alone, from the rings of the builder's host

A builder maps the rings of its own host and makes the one copy itself. It still sends each fetch, so claims, waiting and
the reasons for gaps stay in the readout node, and it checks the same stamps after copying. If any sample is not in the
ring, it fetches again over TCP. Leaving the readout node out altogether would save a tenth more, but would lose the
fetch's claim. Rings of small frames are not mapped; that case was not measured.

Quiet; `taskset -c 0-7 bench-building --seconds 3`, on two machines. Packs had no compression yet on the first.

| Variant | Machine | GB per CPU-second | GB/s | Cores: link, readout, builder |
|---|---|---|---|---|
| Over TCP | 1 | 0.62, 0.68 | 4.4, 5.0 | 1.9, 3.4, 2.0 |
| From the rings | 1 | 1.67, 1.68 | 10.0, 9.8 | 1.9, 0.6, 3.3 |
| **From the rings,** `--uncompressed` | 2 | **1.79, 1.84, 1.75** | 9.9 | 1.8, 0.55, 3.2 |
| and streaming stores, and copying in the rings' order | 2 | 1.59, 1.60, 1.67 | 9.9 to 10.0 | 2.6, 0.5, 3.1 |
| the same, with compression | 2 | 0.85 | 6.0 | 3.0, 0.1, 4.0 |
| the same, `--uncompressed --over-tcp` | 2 | 0.69 | 5.3 | 2.4, 3.3, 2.0 |
| the same, `--over-tcp`, with compression | 2 | 0.52 | 4.0 | 2.2, 2.6, 2.9 |

- **Without compression this is twice flesnet over TCP** (0.81 to 0.90 above), and level with flesnet in one process.
  flesnet was not run again. The builders take all that the links write.
- **With compression, as the product always runs, it is level with flesnet,** which does not compress. Compressing each
  piece and expanding it again as a check about doubles a builder's time for each byte, and fills its thread.
- **It does nothing for builders on other hosts,** which is where a large detector has them.
- **Stores that bypass the cache** (8d2cb19) were expected to halve the links' time, and added 40% to it. They went by way
  of a staging frame, with a fence for each frame. Taken back.
- **Copying in the order of the rings' memory** (2327a16) changed the builders' time by less than the noise. Taken back.

## Against a better-tuned flesnet

The figures above set Pluck on one machine against flesnet on another, with the best of 14 settings. **That flattered Pluck,** which was said to be 1.4
times as good. A sweep of about 90 runs found that flesnet wants messages of 8 MiB or more. It then had 4 senders, 1 builder, 16 microslices of 1 MiB in
a message, `-O3 -march=native`, and no checksums to verify. Both were run in turn on the same 8 cores, counting every process's time for 3 s after 2 s of
warming up. Pluck is fd2b15d.

| GB per CPU-second | On an idle machine | GB/s there | Earlier, at loads of 38 to 65, with de7d81d |
|---|---|---|---|
| flesnet over TCP | 0.98, 0.97, 0.99 | 1.2 | 1.86, 1.77, 1.82 |
| The same, kept to one core | 1.13, 1.42, 1.22 | 1.0 | 2.60, 2.14, 2.28 |
| flesnet in one process | 2.59, 3.16, 2.84 | 2.6 | 5.37, 4.98, 6.10 |
| **Pluck from local rings** | 1.22, 1.26, 1.38 | 6.9 | 1.97, 2.06, 1.74 |
| `--over-tcp` | 0.71, 0.69, 0.59 | 5.4 | 1.03, 0.78, 0.59 |
| `--uncompressed` | 1.94, 1.91 | 9.9 | 3.40, 3.40, 5.00 |
| Both | 0.94, 0.91 | 7.0 | 1.41, 0.77, 0.87 |

The series ran out of its time before the last two runs. Nearly everything was slower on the idle machine, and why is not known, so only figures in
one column compare. flesnet was tuned for processor time, and other settings gave it up to 7.8 GB/s over TCP. Its rings are 256 MiB against
15 GB, and it does not compress.
