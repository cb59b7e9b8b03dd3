# The monitor shows no single copies before a retired node's draining note goes

Status: fixed

**Found by** the model that fixed bug 288, as what that fix leaves.

**How it showed.** A working node was retired while its supervisor was held. Once the monitor showed no single copies, the node was killed and its disk unmounted. The next
`up` exited with 1 over that disk. Nothing was lost. Unforced, the window is the supervisor's poll of up to 2 s. `status` on another machine is in the monitor's position.

**Cause.** The note is a file on the node's machine, and only that machine's supervisor or `status` removes it (`launch/draining.cpp`). No other machine can see it.

**Fix.** The leader logs a node as drained, and every status shows the count as unknown until it has. The files are gone. See [who is left out](../retired-nodes.md).

Two fixes were weighed earlier and not built. If the node reported its note and the count stayed unknown meanwhile, a dead or absent supervisor would hide the count from the
whole cluster for good. If `up` passed over a draining node that cannot start, bug 230 would be back, which hides saved records.

**Test.** `test_the_disk_may_go_as_soon_as_there_are_no_single_copies` in `test_sick_retired_nodes.py`, and two scenarios of `storage_test.cpp`.
