# 1650: only one of an ordinary user's finders yielded to the other nodes

Linux shares cores between sessions first, and each node has its own. So a finder lowers its session to nice 19. But without root, the kernel allows one such change on the whole machine in each 100 ms, and the finder ignored the refusal. All tests had run as root, and the package runs as `pluck`.

A model that wrote none of the code started four finders as `nobody`. Three stayed at nice 0, where the idle class gives them as large a share as any node. They now repeat the request until it is taken.

A small program measured what that is worth, twice, on Linux 7.3 on a loaded machine. A loop in the idle class shared a core with a thread that woke 2,500 times. It counted the processor time that it used while that thread was due.

| The loop's session | Wakings held up by over 0.2 ms | p99, ms | Longest, ms |
|---|---|---|---|
| The thread's | 0, 0 | 0, 0 | 0, 0 |
| Its own, at nice 0 | 40, 37 | 2.9, 3.1 | 8.0, 6.0 |
| Its own, at nice 19 | 4, 4 | 0, 0 | 3.8, 5.1 |
| The same, with `sched_yield` every 50 µs | 1, 3 | 0, 0 | 1.5, 2.2 |

So nice 19 removes nine tenths of the delays, but a session is never idle as a thread can be. Yielding gained too little to tell from chance, and was not built.
The rest may be part of the [slower triggers](../hits.md#what-was-measured) that were seen as root. Their p99 was not measured again.

If the processor's control group is switched on for `pluck-node@` units, their weights count instead of sessions. A finder then has a node's share. That was not tried.
