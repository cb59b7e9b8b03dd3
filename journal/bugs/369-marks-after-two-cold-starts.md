# Good records are marked as repeated after two cold starts

Status: fixed

**Found by** the simulator, at seed 1575. The rule is the same in bae1f6b.

**How it showed.** All hosts lost power. The next leader saved records without reaching one readout node, and the servers lost power again. Five records of that node then listed one sample each as a `link_gap`, though every clock was right.

**Cause.** After a cold start, rings that have had no Keep compare the recorded times with their own beginning ([32](032-same-window-differs.md)). Those times are pooled over all modules, so other nodes' later records look like a clock that was set back.

**Fix.** A recorded time counts against new rings only if earlier rings of the same node can have given it. There are two other sources, and each is now ruled out.

- *Other nodes.* The log's state says by how much each module's last complete record ends before the last of all. A node is told only of the times up to its own modules' end.
- *The rings themselves,* since a builder could fetch from rings that no Keep had reached. At first they remembered the epoch of their first fetch, and so [missed a step](500-step-before-first-keep.md). Now they give no samples before a Keep.

**What was tried.** An end for each node alone, as first proposed, leaves the second source. An end for every module would add about 1.2 kB to each page of 600 modules, so a module is listed only if one of its nodes has not answered since 0.1 s before the last recorded time.

**Test.** `RingsThatHadNoKeepBeforeAColdStartRepeatNothing` in `clock_steps_test.cpp`, and a mutation for each source. The checker's excuse is gone.
