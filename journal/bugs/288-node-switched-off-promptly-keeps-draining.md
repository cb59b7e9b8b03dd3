# A retired node that is switched off as soon as the manual allows makes `up` fail

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of starts, restores and retiring.

**How it showed.** A working node was retired. As soon as `status` showed no single copies, its disk was unmounted. The next
`up` exited with 1 over that disk, and advised `retire`, which mends it. It shows unforced too. Before the fix of bug 230,
and at 2fe2898, `up` succeeds.

**Cause.** `note_drained_nodes` (`launch/draining.cpp:48`) now wants the node's own word, and the supervisor asks only every
second or two. Nothing tells the operator to wait for that.

**Fix.** `pluck status` itself ends the draining before it shows no single copies. While a node of its machine is at work and
has not given its word, it shows the count as not known instead of zero. The note is on the node's own machine, so the manual
now says to ask there. Another machine's `status`, and the monitor, can still show zero up to two seconds before the note goes (bug 306).
Letting the node remove the note was rejected: it cannot know that the others have made their copies.

**Test.** `test_a_drained_node_may_be_switched_off_at_once.py`.

**Cost.** Reasoned: the count can read "not known" for a moment at the end of a draining.
