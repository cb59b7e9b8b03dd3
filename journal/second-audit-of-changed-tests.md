# A second audit of changed tests, since c0bce061

## The problem

Dumps, the alarms' causes and the watch on limping hosts changed many tests within three hours, and six rules of the simulator were changed after failed seeds. A model that wrote none of
the changes compared them with the [promises](../docs/promises.md) and the manual, commit by commit and not from the authors' lists. It only read. No test, seed or mutation was run.

## What was compared

It read every changed test, checker, excuse and mutation, and each later edit of a new one. No test was deleted without a successor, and no skip or expected failure was added.
A search found no new test without an assertion. But for find 10, each mutation that went lost its rule with the design, or has a successor.

No older test was weakened in a way that could hide the loss of a saved record. The new excuses for dumps can hide the loss of a dump's samples, which cannot be replaced.

## Finds, worst first

| | Find | Narrowest replacement |
|---|---|---|
| 1 | **A wrong clock excuses too much of a dump.** A leap ahead excuses every time that it passes over, for any reason and also after the clock's return. That suits a short window, and it hid bug [573](bugs/573-a-clock-step-ends-a-dump.md). A long step back excuses `not_arrived` without end. | No clock excuses samples that were still to come at `saved`, if one leader accepted the dump under right clocks and saved it. Done. |
| 2 | **A power cut or a long outage of a readout node excuses all of a dump's earlier samples,** also those that were synced. The manual allows only the unsynced ones. So no random seed sees a writer that fails to find its manifests. Named tests cover the plain cases. | Nothing excuses a sample from 3 s before the first fault. Done. |
| 3 | **Any lost disk excuses any gap of a dump that began before it,** on every host, for every reason and to any end | It excuses nothing from 3 s after the loss on. Done. It should also be the disk that had the only copy. |
| 4 | **Trouble with any one storage node excuses `overwritten` on all hosts,** for as long as it lasts. The manual says that a restart costs nothing. That covers bug [550](bugs/550-a-search-holds-up-a-dump.md), which was found on real processes. | Only a time in which the writer could reach no sound disk. Not written. |
| 5 | A host that drops large packets is excused as if it were silent, though accepted triggers must wait for it. The first tests even required that loss. They now require a complete record, but the random seeds still excuse it. | No excuse for an accepted trigger while the node answers its Keeps. Not written. |
| 6 | With that fix, the three scenarios of such a host began to time its triggers only 5 s after the fault, under the same limit of 8 s. Those that wait longest were no longer played. | Play them from the start. Each is accepted, or saved within 8 s. Done. |
| 7 | The test of a dump's excerpts stopped losing any blob when the log lacks some gaps. Only a lost manifest needed that. | Lose packs there again. Done. |
| 8 | `ACopyThatIsLostOnceItIsSavedIsASingleCopyLikeAnyOther` came to compare two counts at its end, and so passes if the node has no blob left | Require some. Done. |
| 9 | After any trouble with a disk, even a slow read, every `too_large` of a dump is excused for good. `busy` always is. Only two scenarios would see a wrong refusal. | Only a quota, or a full, small or slow disk. Not written. |
| 10 | The mutation for bug [572](bugs/572-a-hung-disk-holds-up-a-dump.md) was deleted, since the simulator's hung disk does not show that wait. The test on a real frozen disk that replaces it would pass a dump with gaps. | Require a complete one. Done. |
| 11 | The mutation that dropped the exact count of a hold lost its catcher, and was replaced by a coarser one. Nothing shows that `exact_for` in `fits` is still tested. At worst that hides a needless `busy`. | Keep the old mutation too, with a unit test. Not written. |

## Changed after a failed seed, and rightly

| Change | Why it holds |
|---|---|
| An acknowledgement lapses when a fault takes that copy | It is by node and blob, and counts again once the node acknowledges again |
| A file of pages that was never synced is no copy | Nor may it stand in for one now, which is stricter |
| The page with the archived runs may be freed if no disk has it | It is checked at the order, before any deletion, and the page must still be in both folders |
| A retry among very many damaged records may end in `unknown` | The manual said so before, and T3 now does. The checker takes the log's own word for which records those are. |
| A link that starts at the instant of a step may have read either side | It concerns only that instant |
| The operator chooses the later side after rot | Only if `salvage` asks for a choice. Nothing checks that it had to ask. |

Both excuses that the [first audit](audit-of-replaced-tests.md) narrowed are on main, and a mutation's catcher must now pass without the mutation.

## What is weaker, and stays

- By the design, `run stop` waits only for a dump's first copy, there are up to 32 groups, and a full disk on another host refuses no dump.
- The test of a dump's lost disk waits until the rings have lost the samples. A new test requires a complete dump before that.
- `single_rack_blobs` is unknown in the first seconds of a start. The same exact count is required 2 s later.
- A large cluster's start is excused for longer, and its test only shows that this ends by 200 s.
- The promise for a halting leader went from about 2 s to the measured 1.4 to 2.8 s. No test's limit changed with it.
- A leader that takes over a dump has only the hosts' clocks, so find 1's replacement leaves that case excused.
