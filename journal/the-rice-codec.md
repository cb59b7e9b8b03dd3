# The Rice codec, and one pass from ring to pack

The [first codec](compression.md) gave 16 neighbouring channels one width, so one noisy wire widened the rest. A builder also copied a whole
part out of the rings, summed it, compressed it into a second buffer, and joined that. By then the samples had left the cache.

Sizes below are exact. Speeds are in CPU time on a shared 32-core AMD EPYC (Zen 5) virtual machine at load averages of 80 to 140, where one
program's speed varied by a factor of two within a minute. Only figures taken in turn compare. The machine shows no hardware counters.

## Choosing the code

Ratios on pieces of 78 samples, from a NumPy model. The three files are MicroBooNE's measured wires. The pulses are not measured: they are a
shaper's response of 700 to 900 counts, added to all channels of file 2 every 200 samples, or of file 1 every 50.

| Code | File 0 | File 1 | File 2 | Pulses, 200 | Pulses, 50 | Simulated | Gaussian, 5 counts |
|---|---|---|---|---|---|---|---|
| Format 1 | 2.34 | 4.23 | 4.75 | 4.31 | 3.19 | 2.51 | 2.81 |
| Rice, one width for the piece | 3.78 | 4.32 | 5.54 | 3.37 | 2.02 | 2.62 | 3.10 |
| 4 bits of width for every 32 samples | 3.70 | 4.27 | 5.41 | 4.04 | 2.24 | 2.58 | 3.04 |
| 4 bits for every 16 | 3.63 | 4.20 | 5.23 | 4.23 | 2.53 | 2.54 | 2.99 |
| **A change of width in unary for every 16** | 3.74 | 4.35 | 5.50 | 4.28 | 2.46 | 2.59 | 3.07 |
| and hysteresis | 3.74 | 4.35 | 5.51 | 4.28 | 2.46 | 2.59 | 3.08 |
| and that, with a first sample of 12 bits | 3.79 | 4.41 | 5.61 | 4.34 | 2.48 | 2.62 | 3.11 |
| or that, with the best of three predictors for each channel | 3.88 | 4.85 | 5.72 | 4.27 | 2.53 | 2.66 | 3.18 |
| **As built,** by `bench-codec` | **3.72** | **4.35** | **5.48** | **4.63** | **3.18** | **2.59** | **3.07** |

- **A width for every 16 samples** follows pulses, and bounds every code. So there is no escape and no slow path. The width follows the textbook rule
  that quotients average under 2. Thresholds an eighth lower or higher changed no ratio by more than 1.2%.
- **Pulses on all channels** are format 1's best case, and Rice alone was 25% worse on the dense ones. So where an eighth of a piece's widths leap, the
  writer tries format 1's codec too and keeps the smaller. That happened for a tenth of file 1's pieces, and hardly ever in the others.
- **Each link starts anew,** since its pedestals differ from the last one's.
- **Choosing a predictor** would save 3 to 11% more, for an estimated tenth more CPU. It was not built, and is the next thing to try.
- **Narrow links keep format 1,** byte for byte. With 16 channels Rice saved 6% and took over twice as long, and with 8 about four times as long.
- **Short runs:** on 8 samples the files shrink 2.5 and 3.3 times (files 0 and 2) against 2.0 and 3.3, but simulated noise only 1.9 against 2.1.
  Dead channels cost a bit for each value, where format 1 needs a quarter.

The bytes do not depend on the vectors' width, as lanes are only ever emptied in order of channel. Format 2 needs no gate of its own: no program
that speaks this version's messages lacks it.

| GB/s to compress, and to expand | Format 1 | AVX-512 | AVX2 | SSE4 |
|---|---|---|---|---|
| Medians over the three files, at a load of about 100 | 4.3, 5.4 | 6.7, 6.7 | 4.4, 3.8 | 2.1, 2.4 |
| Medians of nine, at a load of about 130 | 4.3, 5.4 | 6.5, 6.8 | 3.0, 3.6 | |
| The best pass of 200, on file 1 | | 10.8, 11.3 | 5.9, 5.8 | 2.9, 3.6 |

Highway's library would have chosen the vectors, but every host and every client program would then need it. Its version 1.0.3 does not compile
16-bit shifts for SSSE3. Without SSE4 the codec runs at 0.3 to 0.6 GB/s.

## The pass, and its roofline

For each byte of samples, the least memory traffic is 1 read from the ring and 0.39 written to the pack. The pass now has that, as its three scratch
buffers stay in the second-level cache. It makes no system call. A builder in `bench-building` took 3 page faults in its first 3 CPU-seconds of
building. A request's compressed bytes are copied once into a buffer of their exact size, so a pack that waits holds no more than it needs.

| Step | Share of a builder's time | Cycles for 64 bytes, at 2.57 GB/s and the nominal 2.6 GHz |
|---|---|---|
| Compress | 40% | 26 |
| Expand, as the check | 33% | 21 |
| Copy from the ring, with finding pages | 17% | 11 |
| CRC-64 | 6% | 4 |
| Compare | 4% | 3 |

So the bound is instructions and not memory: by a rough count, 150 for 64 bytes in the codec, over half of them scalar. The same loop alone, on
pieces of 156 samples from 1 GB of memory, in GB/s, medians of nine in turn:

| Source | One link | Ten links |
|---|---|---|
| Cold | 2.34 | 2.86 |
| Prefetching the next piece's lines between the codec's steps | 2.46 | 2.93 |
| Prefetching one line of each of its pages | 2.72 | 3.07 |
| **Both** | **3.15** | **3.29** |
| Already in the cache, which is the roofline | 3.74 | 3.63 |

Prefetching lines alone was expected to do it all. It probably waits for page walks, which are long in a virtual machine. In another series huge pages
gained 12 to 14% without prefetch, and with it came to the same 3.1 to 3.4. Linux gives `/dev/shm` none by default, so the rings do not use them.

## Beside flesnet

`taskset -c 8-15 bench-building --seconds 3` ran in turn with flesnet 1.0 over TCP on loopback. flesnet had ZeroMQ 4.3.5, `-O3 -march=native`, two
cores, and a generator that wrote nothing into buffers that had been touched once. Its figure is the difference between runs of 4 and 0.5 GB, and the
best in each round of three settings, chosen from twelve. Pluck's leaves out the links.

| GB for each CPU-second | Round 1 | 2 | 3 | Median, over flesnet's |
|---|---|---|---|---|
| flesnet | 1.19 | 1.73 | 1.80 | |
| From the rings, before | 1.49 | 1.70 | failed | 0.9 |
| **From the rings** | 2.12 | 2.37 | 2.05 | **1.2** |
| **Over TCP,** compressed by the readout node | 1.04 | 0.96 | 1.16 | **0.6** |

**Both targets, 2 times and level, are missed.** In round 2 over TCP some packs lacked samples and were not counted, and in round 3 nearly all of the old
build's did. A later run that printed the reasons, with links too slow for their rate, found only pieces that were not written yet, samples that
the links had skipped or not delivered, and a few requests from before the connections were up. A leader asks again for a piece that is not written yet, and this benchmark does not.
In single runs five minutes apart, the new codec and the pass without prefetch took the figure from 1.97 to 2.26.

Twice flesnet would be 3.5, which is this loop's speed with everything in the cache. flesnet neither sums nor compresses, and the codec's check alone
is over a third of Pluck's time. Over TCP each piece is expanded twice, by the readout node and by the builder. Leaving out the first would save about
15%, but a fault in the codec would then stall a trigger, unless the builder asked again for raw samples.
