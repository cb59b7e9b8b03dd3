# A trigger that has a number but was not yet told `accepted` loses samples in a stall

Status: open

**Found by** the project's own check of its promises, and reproduced by a model that wrote none of the code, checking a record of clients' requests.

**How it showed.** A readout process was killed, a decision was submitted, all trigger nodes were frozen, and the readout process was started again. After twice the buffer they were resumed. The client got `accepted` and `saved` together, and the samples were `overwritten`.

**Cause.** A trigger gets its number in the log before its claim reaches the readout node, and a numbered trigger cannot be refused. No claim could reach the node in time. The manual promises samples only from `accepted` on, but nothing bounds the wait for that.

**Fix.** Tried, and not kept. A number counts only once its page is committed, so the attempt held each page back until every readout node had acknowledged its claims, and sent each claim at the next review. A leader whose page had waited for half the buffer stepped down, which drops the numbers, so that the client's retry was judged afresh. One run of each, with two modules on a node each and a buffer of 3 s:

| | As it is | With the attempt |
|---|---|---|
| The stall above | `saved`, incomplete | Refused as `too_late` |
| Median time from a window's end to `saved` | 17.6 ms | 24.8 ms |
| 100 triggers on the other module, while one readout node is frozen | All saved | All refused, with 4 takeovers |

That closes the bug, but one sick node then stops the whole detector, which is worse. Asking only the nodes of a page's own triggers would spare that run, but not one with a single trigger on the silent node, since the log and the numbers are in order. Passing silent nodes over leaves the case above as it is. These two are reasoned.

What is left to try is a stage before numbering, in which each decision has a claim of its own and later ones can overtake it. Claims, admission, the recognition of retries, the `sequential` cursor and the end of a run all go by trigger numbers today, so each would have to change. It was not built.

**Test.** `test_unkept_samples.py::test_a_trigger_that_was_not_yet_told_accepted_lists_what_a_stall_has_cost_it` asserts the cost.
`test_accepted_means_that_the_samples_are_kept.py` asserts the promise, and is expected to fail. It has the way that another such model found later: one outage of the switch, in which no process stops.
