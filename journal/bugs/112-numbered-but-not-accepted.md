# A trigger that has a number but was not yet told `accepted` loses samples in a stall

Status: fixed

**Found by** the project's own check of its promises, and reproduced by a model that wrote none of the code, checking a record of clients' requests.

**How it showed.** A readout process was killed, a decision was submitted, all trigger nodes were frozen, and the readout process was started again. After twice the buffer they were resumed. The client got `accepted` and `saved` together, and the samples were `overwritten`.

**Cause.** A trigger gets its number in the log before its claim reaches the readout node, and a numbered trigger cannot be refused. No claim could reach the node in time. The manual promises samples only from `accepted` on, but nothing bounds the wait for that.

**Fix.** Such a trigger gets its record with gaps, and never hears `accepted`. Admission refuses what a lagging claim would not reach. [What `accepted` may promise](../what-accepted-may-promise.md) has both.
Its samples are still lost, as are those of any decision that comes in so long a stall.

**An earlier attempt** was not kept. A number counts only once its page is committed, so the attempt held each page back until every readout node had acknowledged its claims, and sent each claim at the next review. A leader whose page had waited for half the buffer stepped down, which drops the numbers, so that the client's retry was judged afresh. One run of each, with two modules on a node each and a buffer of 3 s:

| | As it is | With the attempt |
|---|---|---|
| The stall above | `saved`, incomplete | Refused as `too_late` |
| Median time from a window's end to `saved` | 17.6 ms | 24.8 ms |
| 100 triggers on the other module, while one readout node is frozen | All saved | All refused, with 4 takeovers |

That closes the bug, but one sick node then stops the whole detector, which is worse. Asking only the nodes of a page's own triggers would spare that run, but not one with a single trigger on the silent node, since the log and the numbers are in order. Passing silent nodes over leaves the case above as it is. These two are reasoned.

What is left to try is a stage before numbering, in which each decision has a claim of its own and later ones can overtake it. Claims, admission, the recognition of retries, the `sequential` cursor and the end of a run all go by trigger numbers today, so each would have to change. It was not built.

That stage would not close the bug either, by reasoning. If it waits for a silent node, one dead host refuses every trigger on the whole detector until an operator excludes it, and the other hosts' samples are lost.
If it passes silent nodes over, a stall that follows still leaves a numbered trigger without a claim. And at best it turns a record with gaps into a refusal, which saves no sample.

## What narrows it

Each Keep says where the leader expects the next windows: as far from the present as the last one was. A readout node that has had no Keep for 0.5 s keeps the frames around that time, in whatever hold its claims leave free, until the next Keep.
A restarted process does so around its start. So a window is kept if it lies within half the free hold of that time, which by default is at least a quarter of the buffer on an idle module.

**What remains.** A window further away, a hold that accepted triggers fill, and a readout process that is dead or frozen when the frames leave the ring. By reasoning, an old Keep that arrives alone after the outage also ends the keeping too soon.

**Cost.** Each Keep has about 9 bytes more. A node that hears no leader for most of the buffer's length copies up to a hold of samples, once.

**Test.** `test_accepted_means_that_the_samples_are_kept.py` has one outage of the switch, which failed before, and one for a window beyond the hold's reach, which was expected to fail. The scenarios `ClaimsThatCameLate` and `LaggingClaims` are of the fix, and no checker excuses the bug any more.
`test_unkept_samples.py` has the frozen trigger nodes, and asserted the loss before. The scenarios `UnheardClaims` are new.
