# The layout of the rings, and their stamps

All figures are from one 32-core virtual machine (AMD EPYC, AVX-512) that was shared with builds and other tests, at
load averages of 8 to 130. Ranges are over three alternating runs. The program drove `SimulatedLinks` and the readout
machine on one thread, with rings in `/dev/shm` and no sockets, and took the thread's CPU time. "1 channel" is 150 links
as in `wide`, with 44-byte fragments at random times. "64 channels" is 10 links as in `deep`, with 20 kB fragments. A
fetch's cost includes decoding, claims, checksums and the reply.

## One ring after another, or interleaved

A small fragment costs cache and TLB misses, not copying. Fetches ask for the same times on all of a module's links, so
laying a node's rings out frame by frame puts ten fragments in one page, and their stamps in two cache lines.

| Layout | Fetch, 1 channel | Fetch, 64 channels | Link, 1 channel | Link, 64 channels |
|---|---|---|---|---|
| Interleaved, prefetched (chosen) | 59-69 ns | 9.1-10.6 GB/s | 2.7-3.0 GB/s | 18-19 GB/s |
| Interleaved, no prefetch | 98-117 ns | 6.7-8.7 GB/s | same code | same code |
| Separate rings, prefetched | 79-89 ns | 7.6-9.7 GB/s | 1.7-1.9 GB/s | 9-11 GB/s |

So 10 million small fragments a second cost about 0.6 of a core. The second row's link code is the first row's, yet it
measured 1.9-2.8 and 13-17 GB/s, which shows how noisy the machine was.

Two first attempts were wrong:

- **The link wrote 16 frames of one link, then the next link's.** That suits separate rings (13-21 GB/s at 64 channels),
  and made interleaving look like a loss (8-10 GB/s). Writing in the order of memory removed the loss. The table's last
  row has the new order, which does not suit it, so for the link the layouts are about equal at their best.
- **Prefetching seemed to do nothing:** 97 ns with it and 94 ns without. The binary had no prefetch instruction, because
  GCC 12 drops calls to a function that only prefetches. An empty `asm volatile` keeps them.

## A stamp counts samples

A frame of 64 samples lasts up to 640 ms. A stamp that only says "frame complete" would add that to every wait. So it
holds the frame and the number of samples so far, and a count of zero is the invalidation that R2 asks for. The price is
that a frame has no holes: a loss costs the rest of its frame. A bit for each sample would avoid that, but would not fit
in one word with the frame. This was not measured.

The property test against a sample-by-sample model found one fault. The lost rest of a part-written frame at the ring's
old end was `link_gap` or `overwritten` depending on where the window began.

## Clocks that jump

"Never write at or below the highest timestamp so far" keeps R2, but one timestamp from next year silences the link for
a year. So the writer drops samples more than 100 ms ahead of the host's clock. For a host clock that itself leaps and
returns, it keeps the stretches of time that it has used, at most eight, and may go back to unused time.

### A step overwrote young frames

A frame's slot was its number modulo the ring's length, so links that followed a step of their host's clock went on anywhere in the ring. One
claimed frame was lost after a step of 10 s back, and the rescuer's sleep of up to 250 ms got the blame. But the first write after
a step can hit a claimed frame, and a step ahead does the same. `test_held_samples.py` aims a step at a stalled window and pauses the
readout node for 0.5 s. Half of the window's second was lost, in either direction.

| Option | Why |
|---|---|
| Wake the rescuer sooner, or when the clock is set | Not built. It still races the link. |
| The writer drops what would replace a young frame, for 0.5 s | Not built. It trades new samples for old, and the writer cannot tell a step ahead from a stall. |
| **An offset for each ring, changed at a leap so that the next slot is the oldest** | Chosen. Nothing is dropped, and a read costs one more load. |

Readers try the last four offsets when a stamp does not match, so a leap and a return leave everything readable. A leap ahead of under half the ring
changes no offset: the frames that it reaches were due already. Copying 44-byte fragments at random from 150 rings took a median of 39 ns before
and 42 ns after, in nine alternating runs at a load of 70. The runs ranged over 34 to 49 and 37 to 46 ns.

Left: simulated links take a step ahead of up to `buffer_s` for a pause, and write all of it at once. If the step is over half the ring and saving is
stalled too, they can outrun the rescuer. That is read, not measured. Real links have no such samples to send.

## The generator

One function of fixed-length loops is compiled three times. These are single runs, in GB/s into the L1 cache:

| Channels | Baseline | AVX2 | AVX-512 |
|---|---|---|---|
| 1 | 1.5 | 4.8 | 7.0 |
| 4 | 1.2 | 2.4 | 2.0 |
| 16 | 2.4 | 6.0 | 6.5 |
| 64 | 3.0 | 10.9 | 25.0 |

## Real link processes

One run each, over 3 s, with buffers of 0.3 to 2 s:

| Links | Processes | Cores available | Writes every | CPU in all |
|---|---|---|---|---|
| 1,500 of `demo` | 150 | 2 | 30 ms | 0.33 cores |
| 1,500 of `wide` | 10 | 32 | 1 ms | 0.95 cores |
| 1,500 of `wide` | 1,500 | 32 | 19 ms | 3.7 cores |
| 50 of `deep` | 1, with 5 threads | 32 | 1 ms | 1.3 cores |

## A full /dev/shm

Hold areas were sparse files. On a tmpfs of 1.5 GB that was filled after `up`, one trigger with a window of 4 s and a buffer of
1 s ended both readout nodes with SIGBUS, again at every restart, and was saved incomplete. Now each file is allocated in full
when it is first opened, and three such triggers were all complete. A node that finds no room says so and exits.

| On the shared machine, one run each | Shared memory, before and after | `up`, before and after |
|---|---|---|
| `demo` | 1.7 GiB, 2.6 GiB | 0.4 s, 0.9 s |
| `wide` | 12.7 GiB, 18.6 GiB | 2.3 s, 2.7 s |

`up` already required that much to be free. Allocating at each rescue was not tried: it would avoid the crash but lose the
samples.

etcd's files cannot be reserved. In the same trial its members ended several times with "no space left on device", and each
came back empty and rejoined. The leader kept its epoch.

## Starting after a power cut

That reservation caused another fault. The soak found that records listed a readout host's links as `readout_unreachable` for
up to 1.36 s after its restart, though the rings had some of those samples.

The first guess, from reading alone, was the leader's dialling. Dialling twice as often changed nothing. Timing each step of the
start took one run, and showed the cause. These are five restarts at a load of about 8, with 0.33 GB of rings and 1.19 GB of
hold areas:

| Step | Ends after, s |
|---|---|
| The rings are reserved | 0.09 to 0.10 |
| The link has touched them, and writes | 0.17 to 0.19 |
| The hold areas are reserved, and the readout node listens | 0.41 to 0.49 |
| The leader has its answer | 0.46 to 0.54 |

So the node was silent while it reserved memory that it could not need for half a buffer. It also held the folder's lock
meanwhile, so a link process that came second would wait too. That fits the restarts in which the link took over a second.
The time grows with the hold areas, at about 3.5 GB a second here.

| Option | Why |
|---|---|
| Wait a little before giving up on a node that is marked out | Not built. The design wants the gap listed at once, and every trigger on a dead machine would pay. |
| Dial every 100 ms, with several attempts in flight | Not built. The leader already answered within 0.06 s of the node's listening. |
| Let the link write before it has touched its rings | Not built. A real link would overrun its socket in page faults. |
| **Reserve the claims at once, and the hold areas in the background, outside the lock** | Chosen. The node is not `ready` until that is done, and exits with the cause if there is no room. |

In eight restarts on a shared machine, the leader then had its answer after 0.16 to 0.23 s, and once after 0.41 s. That was never more than
6 ms after the link's first write. The test holds up the reservation for as long as it likes, so it does not depend on speed.
