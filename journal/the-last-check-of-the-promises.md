# The last check of the promises

A model that wrote none of the code listed 203 promises of the crew's requirements and of the manual. It recorded what clients sent and got back while real processes failed
under load, and judged that record with a checker of its own. The project's harness only started the clusters. Each host was a network namespace on one 32-core machine, which
other work kept at a load of 5 to over 100. Links were simulated and slow, and the disks were in memory but for the power cuts on ext4.

## Found

| Bug | What | Harm | In 9cb21774 |
|---|---|---|---|
| 661 | A host reboots in a dump, and a second dump wants another of its links from a later time. The first then lists all that the host had written as `overwritten`. | Loses data | Fixed, as the repeat below shows |
| [660](bugs/660-refusals-outlast-a-takeover.md) | At 120 kHz with 4% retries, one takeover left 25 to 50% of the decisions `busy` until the load ended. | Dead time. Nothing accepted is lost. | Open |

No random trial found 661. It was found by reading when the dump's writer skips its search, and then scripted. The checker had at first excused any gap in a dump
whose host lost its rings, and now excuses only the 2.5 s before that. So the quiet trials below are weaker evidence than their number suggests.

## What was run

| Commit | Trials | Rate offered | Triggers | Dumps | Faults | Broke a promise |
|---|---|---|---|---|---|---|
| 2f0afabf and 723fa4e1 | 71 small ones | 300 Hz | 634,121 | 795 | 967 | One: 661 |
| The same | 7 fast ones | 100 to 120 kHz | 10,133,049 | 27 | 16 | 660 |
| 9cb21774, with new seeds | 27 small ones | 300 Hz to 5 kHz | 469,393 | 283 | 491 | One: 661 |
| The same | 3 fast ones | 100 to 120 kHz | 1,585,360 | 12 | 10 | One: 660, at a load of 79, which may be the whole cause there |

Faults include some hundreds of unfinished files that were deleted in the archive. Small trials had 6 to 12 hosts, and fast ones 19 or 27. All 120 kHz were saved in three trials at a load of
7 to 12, one of them with a takeover. The last three saved only 22 to 34 kHz, at a load of 58 to 79, and refused the rest.
One more trial of 660 on 9cb21774, on a quiet machine and with only the leader's process killed, refused nothing, but retries waited up to 5 s. So its refusals may need a leader that is short of processor time.

Trials of the new parts read every record and recomputed every sample: from the cluster, from each folder of the archive alone, and from the cluster again after all processes and rings
were gone. The fast trials did the first three. Those without an archive listed every record, recomputed the samples of some 15,000 or more, and left the rest to `verify`.

## Each promise

"Held" means that no trial broke it.

| Promise | Verdict | Under |
|---|---|---|
| One record for each accepted trigger, and none for a refused one | Held | All trials |
| Exactly the requested links and window, with the right samples | Held | All trials |
| A retry gets the same trigger, or `unknown` only where the log was given up | Held | Retries from other clients, and 3,000 late ones a trial, from the archive |
| A saved record never changes or disappears | Held | Wiped and rolled-back disks, a lost rack, retirements, power cuts |
| Selection is reproducible | Held | All four selectors, across takeovers and rolls |
| Overload refuses, for a true reason, and drops nothing | Held | Floods, full disks, quotas, and an overloaded leader |
| Accepted triggers keep their samples | Held | Stalls of whole roles, cuts, halts, a wrong MTU, and a dump that fills the hold areas |
| A failure needs no operator | Held | All trials. Waits were printed, and not judged. |
| A takeover costs about a second | **Broken** at 120 kHz with retries: 660 | It cost 1.4 s there without them, in one run. |
| Run commands act once; live time adds up; filters, followers and counts are right | Held | Pauses, rolls, stops and exclusions beside faults |
| Each archive folder alone has every record, as its manifests say | Held | Dead archivers; missing, bare, linked, full and rolled-back folders; deleted unfinished files; `pluck archive` killed beside the archivers; `down` and `up` |
| A salvage costs only what it names, and no archived record | Held | Restored backups, two to four disks lost in a power cut, beginning anew. A dump that was open in a backup got a second, poorer record in the new history, as documented. The archive kept both. |
| A lost rack costs only its own links | Held | Also beside full disks |
| A dump needs no leader, and outlasts a roll, `down` and `up` | Held | Hand-overs, takeovers, cuts longer than buffer and hold, retirements |
| A reboot costs a dump only what was not synced | **Broken** beside a second dump: 661 | Repeated reboots, with the host's disk out at times |
| All of this with 6 to 8 shards and 60 clients | Held, but for 660 | The fast trials |
| The waits in the table of faults, and every figure of speed | Not tried | The machine was too busy. |
| Real links, wrong clocks, damaged bytes, hung disks and folders, supplements | Not tried | |
| Export and release, the C++ library, the page, metrics, history and most alarms | Not tried | Only false alarms of lost data were looked for. |
| Access, bad input, the package, upgrades and `apply` | Not tried | |

## The repeat after the last fix

The same 31 trials ran unchanged on bbfbdc4f with fresh seeds, on a machine with a load of up to 93. They saved 4,110,173 triggers and 418 dumps under 287 faults. Thirty broke no promise, that of 661 among them.
One showed 660 again: a third of the decisions were still refused 8 s after a takeover. None lost data or gave a wrong answer.
