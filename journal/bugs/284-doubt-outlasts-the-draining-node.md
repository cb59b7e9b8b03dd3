# Beginning anew beside a draining node stays in `log_end_unknown` if the supervisor is late

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of starts, restores and retiring.

**How it showed.** As in bug 170, on three hosts, with the draining node's host `up` first. The trigger nodes raised
`log_end_unknown`. Half a second later the supervisor ended the node. No leader started, and the alarm went on advising
`salvage`. It happened unforced in one of three orders of starting. Another `down` and `up` gave run 1.

**Cause.** A standby in doubt reports the state of the last page (`trigger/standby/standby.cpp:234`), which has the node
retired, and it keeps that doubt while the next search waits for the dead node. So `!status->is_retired(node.id)` in
`repeat_retirements` (`launch/retirement.cpp:326`) is false, and nobody says to go on without it. The test of bug 170 passes
since the supervisor wins the race on one host.

**Fix.** The supervisor repeats the retirement also while the trigger nodes are in doubt, if the node was left on purpose. `retire` takes a doubt for the
answer only after 3 s, by when a new search has ended.

**Test.** `test_beginning_anew.py`.

**Cost.** A `retire` that ends in a doubt says so 3 s later.
