# Good records are marked as repeated after two cold starts

Status: open

**Found by** the simulator, at seed 1575. The rule is the same in bae1f6b.

**How it showed.** All hosts lost power. The next leader saved records without reaching one readout node, and the servers lost power again. Five records of that node then listed one sample each as a `link_gap`, though every clock was right.

**Cause.** After a cold start, rings that have had no Keep compare the recorded times with their own beginning ([32](032-same-window-differs.md)). Those times are pooled over all modules, so other nodes' later records look like a clock that was set back.

**Fix.** Not tried. The log could keep the end of each readout node's latest complete record, and clip that node's recorded times to it.

**Test.** None that fails. The simulator's checker excuses exactly this case, in `outlived_a_cluster` of `tests/sim/gaps.cpp`. Delete that with the fix.
