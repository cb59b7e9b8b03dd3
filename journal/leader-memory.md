# What a leader keeps after a stall

This goes on from [Flat memory](memory.md). In `soak --only fault_in_stall --seconds 300 --seed 416289` a leader had 43 MB before
any fault, and 96 in the calm after the last stall, where the limit is 85. The figures below are from single runs of that soak,
on a shared machine at load averages of 15 to 75.

## Where it was

A preloaded library logged `mallinfo2`, and `perf record -e page-faults` watched the calm. At its end a script walked the leader's
heap, chunk by chunk, and looked up which pages were resident. The leader had 40 MB in use, as before the stall, so nothing leaked.

| Resident MB, and in brackets those in use | Before the change | After it |
|---|---|---|
| The planner's arena | 35 (15) | 16 (14) |
| The first arena: pages with something in use | 28 (23) | 30 (27) |
| The first arena: free pages, touched since the last trim | 18 | 13 |
| The arenas of the eight decoding threads | 10 (under 1) | 5 (under 1) |

The last two rows rise and fall within seconds. The first lasts: the coverage had about 150,000 lists, each a small block of its
own. During the stall they were allocated among the backlog's plans. When those had gone, the lists kept a part of nearly every
page, which no trim can give back. New lists then fitted the old ones' places, so it healed slowly: from 27,000 free chunks to 20,000 in 50 s.

## Tries

| Tried | Leader, before and after | The limit | Free chunks | After a trim |
|---|---|---|---|---|
| Nothing | 44 to 81 | 86 | 20,000 to 29,000 | 73 to 83 |
| **The lists of one time in one block** | 46 to 63; 45 to 71 | 90; 88 | 3,000 to 4,900 | 54 to 63 |
| The same, with blocks of 16 kB to 4 MB rounded up to a power of two | 62 to 82 | 113 | 3,000 to 4,900 | 66 to 72 |

The coverage now has about a thousand blocks, and each is reused or freed whole on the ring's next turn. `bench-sequencing` took
439 to 527 ns for each trigger, and 415 to 553 before, in seven pairs. Its worker thread, which decodes and plans, took 3.5 s in each
of three runs, and 3.4 to 4.0 before.

Rounding was meant to make malloc choose the same holes again and again. It did cut the page faults to a quarter, but the slack cost more
than that saved. It was done in the preloaded library, so there is no commit of it.

## What is left

**Between trims a leader still touches up to 25 MB of holes.** Over half of the page faults are in the buffers of incoming messages.
By their sizes these are the log pages that are read for late retries, though the trace does not name the sender. Not tried: to
round only those buffers, or to read only the header of a page that is passed on the way down the catalog.

**This soak can still fail with "has grown",** as it did for a standby before the change and in one of two runs after it. That rule
compares the first third of a node's samples with the last. With `--only fault_in_stall` the first is mostly calm and the last may lie
within stalls, in which a standby holds every unsaved trigger: 50 to 60 MB in use. In the calm at the end, standbys had 9 to 18 MB.
