# Spares, and a detector in stages

**The problem.** A new host or module took `down` and `up`, which refuses everything for seconds and empties the rings. A detector that was only partly built had to be planned as a small one, or else every record of "all" was incomplete and an alarm stood for good.

## Spares

The file names every node, and `cluster.spare` only allows some to be absent. Whether one is needed is the log's word: a storage node while it is not drained, and a readout node while a link of it is included. So an old file, or a `reinstate` that overtakes an `apply`, can make a node run that need not, but never the reverse.

| Question | Options | Chosen |
|---|---|---|
| The first start, which waits for every storage node | The design has `retire --spare`, once, while `up` waits | A start waits for no spare that the log has never had. The newest page says how many nodes it knows, and a page that names a node comes before any that goes to it. With no page, any witness means doubt anyway. `retire --spare` remains for nodes that a file made spare after `down`. |
| A drained host's link process | End it with the rest | It stays until `down`. A supervisor's word is a second old, and an `include` in that second would cost samples. Ending any other node is a crash, which costs none. |
| `status` with absent spares | Wait 0.75 s for them in each round | It does not wait for an idle spare that is not connected. |
| A builder's partners, of which it tries 24 at once and the rest in turn | Count spares among the 24 | Spares are tried in turn from the first, and kept once they answer. |
| A spare for each rack in the profiles | As designed | **Not done.** A spare's address is part of the plan, so a made-up one could not be used without the restart that it was to save. With a readout node it would also change how `full` and `array` deal their links. |

## Installed modules

A run's settings hold the modules that it lacks, so a selection still follows from the log alone. The links of those modules are excluded, which gives dead time, dumps, finders and peeks their behaviour with no new state.

- The design has the operator include the new links. Forgetting that would have given incomplete records, so the roll does it, and `include` refuses them before.
- An exclusion also takes the samples of waiting triggers. Putting it off until earlier runs had drained was considered. It is simpler that the set never shrinks while anything is open: a roll takes the union of the file's modules and the log's, whatever old file the leader has.
- The leader reads the key from the logged text. A field would have been lost in an `apply` that also raises the format, since that is sent in the old one.
- A batch marks "all" with a flag that stands for the whole detector. With modules missing it lists them, as for any wide selector, and so the leader's hot path is unchanged.
- The cursor of `sequential` stays a module's number, and passes over those that are missing.

## Why a readout node's restart took 2.1 s

On [40 machines](where-the-time-goes-on-40-machines.md) each had 4 GB of rings and more. A process that maps 2 GiB of shared memory took 0.27 and 0.35 s here to map its pages, and **0.20 s to exit,** since Linux drops the page tables before it closes the files. The successor waits for that lock, and so do the triggers. With a buffer of 10 s it would be several seconds for each node. We inferred that these two make up the 2.1 s, and did not measure it on those machines.

- **A stale node drops its page tables first,** while it still serves. In the same trial that took 0.23 s, and the exit then 0.001 s. This shortens the wait of triggers, and not the restart.
- **Nodes go in waves** of 1, 2, 4 and so on, up to an eighth of their role. The first is alone, so a bad program stops there as before. A trigger waits for the slowest node of a wave, and not for their sum. Storage nodes go together only within a rack, whose loss is survived anyway. 200 hosts in ten racks then take 11 waves for the builders, as many for the readout nodes, and some 25 for the storage nodes, where they took 603 turns. That is counted, and not measured.
- Calling a readout node ready before its pages are mapped was rejected. The next wave would then end nodes while these are still slow.

## Measured

All of it is single runs on one machine of 32 cores, at a load average of 110 to 240.

`bench/live-changes.py build/pluck --seconds 22` has 1,500 UDP links on 20 data hosts, half of them spare, and one more spare with a builder and a storage node. The load is 20 kHz, of `mixed` or for the last row of four random modules. A second client asks 50 times a second for all modules, 3.2 s back. Every run verified, and no link process ended.

| Change | Nodes | Took, s | Saved | Refused or incomplete | Longest wait, ms | Of the old windows |
|---|---|---|---|---|---|---|
| Add a host | 2 | 3.2 | 439,461 | 0 | 199 | 99 |
| Drain it | 2 | 5.5 | 439,378 | 0 | 203 | 203 |
| Install 75 modules on ten hosts | 40 | 9.2 | 440,000 | 0 | 150 | 136 |

The last includes 5 s for the new rings to fill. A trial with 10 of 150 hosts (`--stages 15`) was cut off by a time limit, and has no result.

One `pluck restart` of 106 nodes, on 32 data hosts in four racks with tiny rings, took 33 s in waves, and 137 s one at a time. Nothing was refused or incomplete. The machine's load was up to twice as high in the second, where etcd too took twice as long, so only about half of that ratio is the waves'.
