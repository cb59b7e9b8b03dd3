# Finding hits

## The problem

Nothing in Pluck could find activity, and a stuck or screaming channel showed only in a peek at just that link.
The target was 2.5 GB/s a core from the rings, on measured waveforms. Nothing else may be delayed. A later self-trigger needs hits that stay the same through any crash, at 10 million a second.

## The choices

These were made on paper, and only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| When the pedestal moves | Once in 256 samples, by their votes | At every sample | The vector loop then has no state between samples. So it also runs along time, which links of one channel need, and a gap is just samples at the pedestal. It follows one count a block, which is 6,000 a second at 640 ns. |
| What the vector code does | Three sums for each channel | Whole hits | Few channels pass the threshold in a block, and plain code traces those. Each hit then costs about 0.2 µs, which shows only above a million hits a second on one finder. |
| Reading | A copy of 32 KiB, by `Ring::copy` | In place | A torn read would have to undo pedestals. |
| A hit at a slice's end | Look one block ahead | Keep it open | A slice has exactly the hits that begin in it, and its end is the watermark. So a hit has 256 samples at most. |
| Waiting for links | One window for all of a finder's links, behind the median of those that move | The host's clock; a window for each link | Links may be seconds from their host's time. A link that stalls delays the others once, by `link_wait_s`. |
| What a finder is | A node that comes last, has no place, and is left out of the plan's digests | A thread of the readout node; a list of its own | `up`, `down`, `status`, `restart` and the metrics know it with no further code. Its port moves when the plan changes. |
| Priority | The idle class for searching, nice 19 for answering, and nice 19 for its session | One thread | The kernel shares time between sessions first, and each node has its own. A starved finder can still say that it is behind. |
| Followers | Pull stored bytes by number, and filter them | Push; filter at the finder | The finder keeps one question for each, and encodes once. A follower of one link gets all ten. |
| Order across finders | None, with a watermark | Merge in the library | A merge must either wait for a dead finder or drop its late hits. That is the caller's choice. |
| Screaming | A debt that each hit raises and time pays off | A count for each second | It masks within a burst of 0.1 s, and is one number to store. |
| A clock that goes back | Go back too, and remember what was searched | Only go forward | One leap ahead by an hour would blind the finder for an hour after the clock's return. |

## What was measured

`bench-hits FILES --passes 1 --all-kernels` searches 1.2 GB of rings of ten links of 64 channels on one thread, and stores the slices. It ran three times on a quiet virtual machine with an AMD EPYC and AVX2, alternately before and after the change below.
The files are of MicroBooNE's run 3493, as in [the codec's trials](the-rice-codec.md). The threshold is 60.

| GB/s of one thread | Before | After | Only copying the frames |
|---|---|---|---|
| Quiet wires | 8.35, 8.24, 8.23 | 8.52, 8.49, 8.63 | 17 to 19 |
| Chirping and misconfigured wires | 8.86, 8.51, 8.43 | 9.24, 8.97, 8.98 | 15 to 19 |
| A quarter of the wires screaming | 4.98, 4.86, 4.81 | 5.13, 5.04, 4.94 | 17 to 19 |
| The second file at a threshold of 22, unmasked: a hit in each kB | 2.46, 2.18, 2.40 | 3.50, 3.32, 3.48 | |
| 150 links of one channel, simulated noise | 2.87, 2.77, 2.67 | 2.82, 2.71, 2.81 | |

So the target is met twice over at worst. With SSE4 the first three rows are 6.8, 7.3 and 4.5. Screaming wires cost time since their hits are still counted, up to the allowed rate.
On quiet wires, on an Intel machine, the copy took 65% of the search's time, the vector loop 21%, tracing 8% and the channels' bookkeeping 6%.

The change was three small ones, which were not timed apart: a tighter loop over the samples between hits, sorting each block's hits by themselves, and keeping each link's list from slice to slice.

`bench/finding.py` ran five real finders on `deep`, which is 10 GB/s, with a follower in Python. That was on 16 cores of an Intel machine whose load was 40 to 120 on 32 cores, so it gives only a direction. It could not run on the quiet machine, which lacked NumPy.

| Waveforms | GB/s a core of the whole processes | Hits a second | Searched | From a sample to its watermark, ms: p50, p99 |
|---|---|---|---|---|
| Quiet, twice | 5.5; 5.2 | 0.34 million | All | 20, 29; 19, 110 |
| Screaming, at the highest load | 4.7 | 0.28 million | 66% | 2,084, 2,205 |
| A hit in each kB | 2.7 | 9.7 million | All | 1,126, 1,303 |

The follower took 0.41 cores for the 9.7 million. In the last two rows the finders lagged, most likely for lack of idle time.

Triggers' p99 at 1 kHz with the finders running, over that with them frozen, was 1.72, 4.09, 1.33, 1.07, 0.25, 1.13, 1.25, 1.34, 1.11 and 1.63. The median is 1.29, and nine of ten are above 1.
So finders probably do cost triggers a few milliseconds there, although nothing waits for them. The cause was not traced. They double the traffic to memory, and share physical cores. It needs a quiet machine.
Sessions are a likely part of it: see [bug 1650](bugs/1650-only-one-finder-of-an-ordinary-user-yields.md).

## What failed

The random simulation of finders found two faults that the named tests had not:

- After a clock went back, the end of a hit that had reached into the next block came again as a hit of its own. Going back now counts that block as searched.
- A link that began with a few samples inside a pulse took those for its pedestal, and gave 16 blocks of false hits. The first mend kept such a pedestal for one block only, and still gave a false hit in 17 lone samples. Now they are listed as `no_pedestal`.

With six other clusters and a compiler on the same four cores, a finder of 256 MB/s fell behind, and raised its alarm. That is the price of the idle class.

## Not tried

- Loading the next block while this one is summed. Copying and summing now take turns, and copying alone is twice as fast.
- Subtracting the noise that a link's channels share.
- More than one machine. A follower of 150 finders lets each send 32 KiB at once when it catches up, which may overflow a shallow switch.
- The finder's slices stay in shared memory until `pluck down`, also if `[hits]` is removed.

## For the self-trigger

It has [its own entry](self-trigger.md), which also says why each channel can now have a threshold of its own.
