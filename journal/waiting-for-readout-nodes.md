# Waiting for readout nodes

## The problem

A readout node that was silent for the buffer's length was taken for dead, and accepted triggers and dumps were saved without its links. If it was only cut off or paused, it held those samples
all along ([910](bugs/910-a-silent-readout-node-is-given-up.md)). The simulator's checker excused just that. Without the excuse, seed 57 was the first to fail.

No leader can tell a dead node from one that is cut off. Yet it cannot wait for ever for free: an unsaved trigger kept all later volumes open, blocked the next start, took hold from its modules, and keeps the log from its page on.

## The rule

Silence ends new promises, and only a write-off ends old ones. The old timeouts still decide when *new* triggers stop waiting. A trigger whose claim the node may have acknowledged, and a dump whose order it had, wait until
the node answers, its links are excluded, or the leader writes it off. A node with new rings needs no case of its own: it answers, and lists what it has lost.

## Which triggers wait

| Option | Why |
|---|---|
| All that were numbered before the node counts as out | Not built. That is a buffer's length of triggers that the node never heard of, and whose clients were promised nothing. |
| Those that this leader has called `accepted`, and all inherited ones | The old rule for a node that fails to deliver. Each takeover adds waiters for a node that has been dead for days. While one host of a group is dead, none of the group's triggers is ever called `accepted`, so the other hosts would not be waited for. |
| **Those up to the node's last acknowledgement, which the log notes once it is silent** | Chosen. Only what was under way at the fault waits. The entry must not lie, so after the node's return `accepted` waits for the page that takes it back. |

## What a waiter costs

| It took | Now |
|---|---|
| Claims on healthy nodes, if a pack in doubt had kept it from its interim record | It goes through all that a record goes through, and gets another interim record in place of the final one. |
| Hold on its modules | None while the node is out. A write-off on a full hold was the other option, but one long window would then have cost all waiters their samples. |
| A look every 10 ms | None until a node returns, is excluded or is written off |
| All later volumes | Its own, and its run's last |
| The next start | A run may start while another is stopping. That exposed [1000](bugs/1000-pages-between-runs-were-never-freed.md). |
| Any host's `down --keep-run` | Only those of hosts that share its awaited modules. A waiting dump still holds up all. |
| Its place, its room on the disks, and the log | It keeps them |

## Write-offs without an operator

The leader gives waiters up in four cases. In each, to wait would cost other data.

- With an archive that has freed all it can, decisions have been refused for full disks for 5 s. Without an archive, or while it is out, the disks would be full anyway.
- Waiters have half of the places for triggers, or for a node's windows, and places have been short for 5 s.
- A dump was refused while the open ones lacked nothing but the awaited nodes, and it lacks only one of their 16 slots, or they take as much room as it needs and the archive has nothing else to free. That dump stays refused, and its retry gets in.
- The wait has kept 4 GiB of log. A trigger node that starts must read all of it before it can lead. Standbys that run have it in memory.

To set that bound, one trigger waited while `pluck pulse` sent small ones on three other modules. Then all trigger nodes were killed, and one was started. These are single runs on a busy machine, with the pages in its cache.

| Rate | After | Log, as counted | Until it led |
|---|---|---|---|
| 200 Hz | 90 s | 45 MB | 0.85 s |
| 20 kHz | 45 s | 78 MB | 0.89 s |
| 20 kHz | 90 s | 155 MB | 1.74 s |

By extrapolation, 4 GiB last 40 minutes at 20 kHz and over two hours at 200 Hz, and a start at the bound takes about 50 s. That is paid only if all trigger nodes fail during the wait. 1 GiB would leave an operator ten minutes.

## Not done

The bound on the log could go if a starting node read only the waiters' own pages, or if waiters were logged again now and then. Both change what a page's state says about unsaved triggers, on which holes and readers rely.
Two scenarios reach that bound and the shortage of places with smaller limits.

A forced `down` of the awaited host writes nothing off. Its next `up`, or `exclude`, ends the wait.
