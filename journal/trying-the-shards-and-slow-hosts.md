# Trying the shards and slow hosts

A model that wrote none of the code recorded what clients sent and heard while it caused faults, and checked that against the promises. It took 30 runs of 30 to 70 s, two of them on c0bce061 for comparison.
The machine had a load of 90 to 160 on 32 cores, so the waits below are only rough.

## The set-up

Most runs had 12 data hosts and 3 control hosts in network namespaces, in four racks, with four groups and threaded shards. Five to eight `pluck submit` clients used all four selectors, with late, early,
long and overlapping windows, retries and conflicts. Most runs were at 0.5 to 7 kHz, one at 15 and one at 24. Three had 3 hosts with 256 MB/s each and windows of up to 0.5 s, which is above the thresholds for lent packs and for the huge pages that rings then had.

| Promise | Check |
|---|---|
| One exact record | Each line gets `accepted` and `saved`, or a refusal. A decision has one trigger, and a trigger one record, with its window and modules. |
| Saved is saved | `verify` compares every sample, and no single copy stays. A separate checker recomputes a random share of the records, and compares those with what was read during the faults. |
| Reproducible | `replay` equals `list`, and sequential selections follow one cursor in the order of the numbers |
| No silent drop | Each refusal's reason fits what had been done |
| Accepted samples are kept | Each gap's reason fits a fault. Nothing is `overwritten` that was in the ring at `accepted`, and nothing is `accepted` on a silent node. |
| True reports | Dead intervals add up. In six runs the history, with its alarms, was read against the faults. |

Four early runs had complaints that were the checker's own: it compared whole records with list entries, took a stuttering node for a silent one, and allowed a new link only 1 s to start. The first two
were mended, and did not come again.

## What held

| Tried | Seen |
|---|---|
| Kills, pauses, stutters of 13 ms to 1.3 s, starvation, one-way cuts, loss and hand-overs, two at once, at 15 and 24 kHz | 1.6 million records, all right |
| A builder and its host's storage node frozen or killed in turn; their worker threads halted; hosts restarted | 10 GB of samples, all right |
| Holds of 1 and 1.5 s filled with scattered windows, and stalls of up to 2.5 buffers | `busy`, and no accepted sample lost |
| One shard's thread halted for 50 ms to 3 s at a time | Selections in order, and waits of 2.1 s at most |
| A rack cut off, frozen or powered off, and back; all racks cut from each other | Other racks' triggers waited 1.3 s at most in the two cuts that were timed, both of the leader's rack |
| A leader that is halted for 80% of the time | It handed over after 1.4 to 2.8 s. At 50% it did in one trial of the three that no other change of leader cut short, and otherwise waits were 0.5 s at most. |
| All readout nodes or builders on one contested core | None given up |

## Found

**Congestion lost the samples of accepted triggers.** With every data host's port at 3 to 5 Mbit/s outwards for 12 s, up to four running nodes were given up as not delivering. One run saved 1,696 of 23,042 records with gaps.
c0bce061 gave up nothing under the same load. [Its author changed the rule](hosts-that-limp.md). After that, 14 long throttles, of all ports or of one, gave no node up. In 11 faults of the MTU, five with the leader killed meanwhile, no trigger that had been told `accepted` was given up.

**A monitor in a rack that was cut off** wrote into the history that no trigger was accepted ([610](bugs/610-a-cut-off-monitor-says-nothing-is-recorded.md), fixed).

**`slow_host` comes after the fault has ended,** since relief outlasts it, by up to 32 s. It said "slow for 12 s: it takes 9 ms, and others 8 ms". It now says that the host may only be relieved, but comes as late as before.

These cost no data:

- `recovering` says that a fault has just ended, also of a new one that has no alarm of its own and begins within 15 s of the last.
- The history says "the cluster came up" after a restart of only the three etcd members.
- `readout_silent` and `rack_silent` speak of gaps when only the monitor cannot reach those nodes.
- `explain` calls a node "frozen or down" when congestion made a late trigger's claim come too late.
- A porter's thread that is halted does not move the lead, as a shard's does. Triggers waited for the whole 6 s.

## Since then

- `recovering` covers an effect only while it goes on. Trends look back for 10 s and hide a pause, so the monitor also finds the alarms of its last poll alone. A new fault with under three calm polls before it still passes for the old one.
- The history says that the cluster came up only at a first start or after `pluck down`.
- A poll that misses a readout node which the leader calls reachable asks the leader again after 1.5 s. Its first answer would not do, since a leader takes 1 s to miss a node.
- `slow_host` counts only until the last late part, so a short fault raises none. After a long one it still stands until the relief ends.
- `explain` also names a late claim.
- The halted porter is open ([642](bugs/642-a-leader-with-a-halted-porter-keeps-the-lead.md)).

## Not tried

Dumps, the archive, real links, wrong clocks (so not the step that new rings guard against, only restarts), full or failing disks, reserved shares, more than 15 hosts, and the sanitizers.
Slow disks were imitated only by halting a storage node's threads. No counter was read to confirm that packs were lent or pages huge. The waits of a halted shard's groups were not told from the others'.
A new leader does not know which triggers were called `accepted` until their nodes acknowledge them again. A takeover with one such node silent and another behind a wrong MTU was not tried.
