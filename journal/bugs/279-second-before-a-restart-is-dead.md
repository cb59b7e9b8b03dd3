# The second before a restart counts as dead

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes.

**How it showed.** A run was kept across `pluck down --keep-run` and `pluck up`, with every node and link well. Each restart added 0.9 to 1 s of `readout` to every module, though a trigger on that very second was saved complete. Three restarts gave 2.8 s. Before the fix of [215](215-stall-that-ends-with-the-rings.md), and at 2fe2898, there is none. The manual gives 0.1 s as the resolution, and that second only for a node that never answers the new leader.

**Cause.** `ReadoutWatch::take_over` (`trigger/peers/readout_watch.cpp:83`) takes each node's last answer to be from 1 s before the last leader's end. If the node then has new rings, as it has after every `down`, `ModuleWatch::note_new_rings` logs all from then on as `readout`.

**Fix.** A node with new rings counts as absent only from the log's end. In exchange the pages list the links of a node whose answer is overdue among those that are behind, and new arrears bring a page within 0.2 s, also without triggers.

**Test.** `test_a_clean_restart_blames_no_readout_node.py`, and `LiveTime.TellsTheNextLeaderOfANodeThatHasJustFallenSilent`.

**Cost.** Reasoned: up to five pages a second on an idle cluster whose links keep falling behind. The leader looks at each node's last answer every 10 ms. The start of a silence that only just precedes the leader's death is right to 0.2 s, and until that death it counts as `link`.
