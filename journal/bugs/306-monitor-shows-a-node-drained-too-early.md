# The monitor shows no single copies before a retired node's draining note goes

Status: open

**Found by** the model that fixed bug 288, as what that fix leaves.

**How it showed.** A working node was retired while its supervisor was held. Once the monitor showed no single copies, the node was killed and its disk unmounted. The next
`up` exited with 1 over that disk. Nothing was lost. Unforced, the window is the supervisor's poll of up to 2 s. `status` on another machine is in the monitor's position.

**Cause.** The note is a file on the node's machine, and only that machine's supervisor or `status` removes it (`launch/draining.cpp`). No other machine can see it.

**Fix.** None. Two were weighed and not built. If the node reported its note and the count stayed unknown meanwhile, a dead or absent supervisor would hide the count from the
whole cluster for good. If `up` passed over a draining node that cannot start, bug 230 would be back, which hides saved records.

**Test.** Expected to fail: `test_a_node_that_the_monitor_shows_drained_may_go.py`.
