# From the ring to two copies

bae1f6b moved 0.43 GB of samples for each CPU-second when striped and paced, and 0.63 when saturated. The targets were 0.8 and 1.0, and 2.7 for building alone.
**All three are missed on the machine where bae1f6b gives those figures.** The changes below gain about 20% when saturated with measured waveforms, and between nothing and 5% when paced.

Two virtual machines of 32 cores were used. The *quiet* one was a Zen 3 without AVX-512 when its kind was looked up, in the second of two series. The *busy* one has AVX-512 and a load
average of 50 to 140, and had room for three modules only. Its figures for one build vary by 20%. Every run of `bench/cpu-per-byte.py` below verified all its records. Runs were 1.5 to 6 s long, so they include the first touch of memory.

## The roofline

For 64 bytes of samples, which the simulator's noise compresses to 25. The codec's cycles are measured in the cache, at the nominal 2.6 GHz. The others are estimates from the profile.

| Step | Cycles with AVX-512 | With AVX2 |
|---|---|---|
| Copy from the ring, prefetched | 5 | 5 |
| The piece's checksum, and the pack's at the builder and at both nodes | 7 | 12 |
| Compress | 13 | 26 |
| Expand and compare | 15 | 27 |
| One copy through TCP: two copies of the bytes, and their pages | 12 | 12 |
| All | 52, or 3.2 GB a CPU-second | 82, or 2.0 |

At 220 MB/s a builder makes one pack of 2.2 MB of samples in each tick. Counted from the code:

| For each pack | Least | bae1f6b | Now |
|---|---|---|---|
| Copies of the compressed bytes | 2 | 5 | 2, and none on one host |
| Messages: the part and its answer, two puts and theirs | 6 | 6 | 6 |
| System calls: 4 a message, and 15 an append with its checks and threads | 22 | 54 | 54 |
| Sleeps: one a message, and 6 an append | 10 | 18 | 18 |

The bytes take 0.7 ms of a pack's time with AVX-512. The whole took 3.3 to 4 ms on the busy machine, of which the kernel has over half. In this benchmark the five data hosts also store
the log, which is about 430 appends a second beside 500 for packs.

| % of the samples, striped and paced, on the busy machine | Before | With lent packs and huge pages |
|---|---|---|
| The builder's `sendmsg` | 14.4 | 9.4 |
| The storage node's `recvmsg` | 6.2 | 3.6 |
| The builder's `memmove` | 6.4 | 5.4 |
| The codec and its check, before the change below | 18 | 20 |
| Checksums | 4.2 | 4.7 |
| The storage node's threads: writes, syncs, opening and waking | 22 | 23 |
| Its answers | 3.0 | 3.5 |

**What is left is spread thin.** No system call has over a tenth. Only a third of `sendmsg` was copying and pages; the rest is TCP on loopback and waking the reader.

## What each change gained

Commit f1ccec56 has a switch for each, and so keeps the code of those that lost. GB for each CPU-second on the quiet machine, three rounds in turn, with noise:

| Striped and paced | GB a CPU-second | Median wait, ms |
|---|---|---|
| Only the new codec | 0.45, 0.43, 0.40 | 30, 31, 35 |
| Lent packs, with huge pages for them and the rings | 0.52, 0.49, 0.47 | 28, 30, 32 |
| That, with appends 20 ms apart instead of 10 | 0.50, 0.56, 0.47 | 37, 35, 41 |
| Or with jobs of 20 ms, packs twice as large, and appends that wait 3 ms for a tick's packs | 0.53, 0.56, 0.49 | 37, 35, 41 |
| Or with Reno instead of BBR on loopback | 0.53, 0.53, 0.54 | 27, 28, 29 |

| Saturated | GB a CPU-second |
|---|---|
| Only the new codec | 0.49, 0.56, 0.51 |
| Packs built in place, huge pages and workers, but sent through the socket | 0.63, 0.47, 0.55 |
| Lent | 0.71, 0.74, 0.63 |
| Lent, without workers | 0.76, 0.82, 0.59 |

- **Lent packs are kept.** The roofline's model had found no gain from shared memory. Here it is a quarter where both copies are on one host.
- **Larger packs and fewer syncs lost.** They were expected to gain 13%. They gained 3 to 8%, within the noise, and added 7 ms to every wait.
- **Reno gained 8%, and was left out.** It helps only where hosts are loopback addresses, as in this benchmark.
- **Building in place** alone: 1.51, 1.53, 1.55 in `bench-building`, against 1.37, 1.51, 1.46.
- **Requests of 64 KiB** instead of 256, meant to stay in the cache, lost: 1.26, 1.34, 1.28. **Copying without `rep movsb`** changed nothing: 1.45, 1.43, 1.58.

### Lending

A storage node checks a pack once, and then the device reads it from the builder's memory. So the builder may not use that memory again until the node has returned it. If the
connection ends first, the builder cannot know when the node is done, and abandons the whole arena. A dead builder's pages stay as they are while the node has them mapped.

On a single host both copies are now written from the same pages. A bit that flips there after the nodes' checks spoils both, as one did before between the codec's check and the pack's checksum. Readers still notice it.

### Huge pages were kept, and then taken out

`MADV_COLLAPSE` gives shared memory huge pages, whatever the machine's setting. For the rings, `bench-building` gave 1.37, 1.51, 1.46 against 1.63, 1.17, 1.27, and on the busy machine
medians of 2.96 against 2.64. The whole path gained nothing: 0.70 and 0.74 against 0.69 and 0.74. But its p99 was 141 and 218 ms against 42 and 155, and the series below showed the same.
The likely cause, not proven, is that the freed small pages are reported to the hypervisor, which stalls the disk.

For the packs' memory, each huge page took 9 ms to get on the busy machine, against 2.6 ms for as many small ones. That falls just when a backlog grows. Commit 31ffd4b9 has both.

### The codec

With AVX-512, byte compression and expansion now pack the two streams, where scalar loops did. The bytes are the same. The best pass of 8,000 on a measured waveform, in GB/s:

| | Compress | Expand |
|---|---|---|
| AVX-512, before and now | 11.5, 12.7 | 11.1, 13.2 |
| AVX2 | 6.5, 6.5 | 6.2, 6.7 |

The guess was a third, as those loops had that share of the codec's profile. But they had run beside the vector work, which is the bound. A further gain needs another format, such as the model's `delta16`, which is twice as fast and 4 to 19% larger.

## Beside bae1f6b

On the quiet machine, at 31ffd4b9, and so **with the huge pages:**

| GB a CPU-second; p99 in ms | bae1f6b | 31ffd4b9 |
|---|---|---|
| Paced, noise | 0.43, 0.45, 0.45; 77, 65, 65 | 0.47, 0.46, 0.47; 120, 146, 208 |
| Paced, measured | 0.49, 0.48, 0.48; 44, 40, 41 | 0.54, 0.50, 0.51; 39, 102, 117 |
| Saturated, noise | 0.60, 0.61, 0.58; 216, 200, 373 | 0.32 with refusals, 0.59, 0.63; 2,483, 814, 1,736 |
| Saturated, measured | 0.68, 0.61, 0.67; 72, 107, 69 | 0.71, 0.79, 0.79; 138, 109, 136 |
| `bench-building`, noise | 1.37, 1.39, 1.32 | 1.40, 1.40, 1.48 |
| `bench-building`, measured | 1.38, 1.36, 1.33 | 1.41, 1.46, 1.48 |

With AVX-512 and one to three modules, `bench-building` gave 2.3 to 3.8. bae1f6b's has no such option, so that has no comparison.

After that there was only the busy machine:

| GB a CPU-second; p99 in ms | bae1f6b | Later |
|---|---|---|
| 55168506, with small pages for the rings: paced, noise | 0.55, 0.57, 0.65; 62, 350, 173 | 0.60, 0.57, 0.61; 207, 508, 273 |
| Saturated, measured | 0.97, 1.16, 0.87; 91, 182, 587 with refusals | 1.15, 1.36, 1.13; 317, 223, 298 |
| b7902cb7, with small pages for packs too: paced, noise | 0.62, 0.67, 0.62; 304, 229, 348 | 0.58, 0.64, 0.54; 493, 367, 1,099 |
| Paced, measured, the second under the profiler | 0.75, 0.56; 180, 235 | 0.74, 0.58; 235, 409 |
| Saturated, measured, both with refusals | 0.79; 742 | 1.01; 659 |

The last three rows were taken at a load average over 200. **So the final build shows no gain when paced, and its p99 was worse in every paced pair.** The huge pages were thus not the
whole cause. The builds differ by many other changes too.

## The longer waits came from the trial of the disk's speed

Each suspect was switched off in 53e37452, on a quiet 32-core AMD EPYC without AVX-512. There were three rounds in a shuffled order, with noise, of 4 s paced and 2 s saturated. Every saved record was verified.

| GB a CPU-second; p99 in ms | Striped and paced | Saturated |
|---|---|---|
| c0bce061, before all of these | 0.42, 0.45, 0.43; 106, 65, 70 | 0.64, 0.56, 0.61; 87, 526, 419 |
| 53e37452 | 0.47, 0.46, 0.47; 166, 218, 394 | 0.68, 0.47 with refusals, 0.57; 417, 684, 1,242 |
| Without lent packs | 0.43, 0.43, 0.42; 164, 200, 373 | 0.50, 0.48, 0.44; 306, 797, 1,141 |
| Without workers | 0.47, 0.47, 0.47; 159, 213, 300 | 0.76, 0.64, 0.62 with refusals; 428, 986, 986 |
| Without the leader's pacing of jobs, its spaced wake-ups and its lone shard's thread | 0.47, 0.48, 0.46; 154, 283, 354 | |
| **Without the disk's trial** | 0.49, 0.49, 0.47; 62, 56, 71 | 0.65, 0.59, 0.69; 262, 889, 625 |
| Without any of them | 0.43, 0.42, 0.41; 56, 66, 77 | 0.61, 0.50, 0.59; 180, 480, 531 |

A storage node tries whether its disk could take a dump. Here all nodes share one disk, which could not, so each tried again and again. That added up to 2.6 GB to the 3.3 GB of a paced run, and packs and the log waited behind it.

Now a trial of over half the largest size gives a result, and a node that has one and takes packs tries again at most once a minute. Never trying beside packs was rejected without a run: a node that starts during a run would have no result, and then no dump is refused for its speed.

| A second series, with that change | Striped and paced | Saturated | Its GB/s |
|---|---|---|---|
| c0bce061 | 0.46, 0.44, 0.43; 66, 69, 52 | 0.63, 0.55, 0.57; 144, 333, 384 | 3.39, 3.00, 2.98 |
| **Now** | 0.46, 0.51, 0.48, 0.46, 0.46, 0.46; 58, 53, 61, 64, 54, 224 | 0.64, 0.62, 0.63; 289, 255, 468 | 3.13, 3.13, 2.89 |
| Without lent packs | | 0.48, 0.42, 0.49; 173, 554, 457 | 3.26, 2.75, 2.89 |
| Without workers | | 0.77, 0.67, 0.74; 264, 312, 342 | 3.09, 3.08, 3.10 |

- **One paced run in six still had a p99 of 224 ms,** all from its first second. A trial had probably begun just before the load. The runs were too short to show the later trials.
- Saturated, most of the wait is the queue of what is offered beyond the cluster's speed, so a few percent of speed change the p99 greatly.
- Lent packs gain a tenth when paced, and a third or more when saturated in the second series.
- **Workers cost these four saturated builders 7 to 17% of their bytes for a CPU-second, and gain them no speed.** They stay for [a builder with many links](a-builder-on-several-cores.md).
- `wide` at 20 kHz had a p99 of 25, 26, 25 ms at c0bce061, of 26, 26, 27 at 53e37452, and of 25, 29, 28 now.

## Next

Segments that are written over in place would make a sync one flush instead of three waits. Keeping the log off the data hosts, as `full` does, should take away nearly half of this benchmark's appends. Neither was measured.
