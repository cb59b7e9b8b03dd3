# A retired node that is switched off as soon as the manual allows makes `up` fail

Status: open

**Found by** a model that wrote none of the code, trying the fixes of starts, restores and retiring.

**How it showed.** A working node was retired. As soon as `status` showed no single copies, its disk was unmounted. The next
`up` exited with 1 over that disk, and advised `retire`, which mends it. It shows unforced too. Before the fix of bug 230,
and at 2fe2898, `up` succeeds.

**Cause.** `note_drained_nodes` (`launch/draining.cpp:48`) now wants the node's own word, and the supervisor asks only every
second or two. Nothing tells the operator to wait for that.

**Fix.** Not tried yet. Suggested: have the manual and `retire` say to wait until `DIR/NAME.draining` is gone, or have
`status` end the draining when it shows no single copies.

**Test.** Expected to fail: `test_a_drained_node_may_be_switched_off_at_once.py`.
