# A new leader calls a second pass complete

Status: fixed

**Found by** a model that wrote none of the code, testing the fix of [500](500-step-before-first-keep.md).

**How it showed.** A readout host rebooted with its clock set back, and the lead changed meanwhile. A trigger that was accepted before got a complete record, in which one module's samples were taken 3.1 s after the window.
Likewise an incomplete record had the first pass, and a later, complete one the second.

**Cause.** The times that a node had passed were only in the memory of `PassWatch`. A new leader knew only those of complete and interim records.

**Fix.** Each page has the times of all triggers so far, as four ranges, and how far each node's open rings have come. Neighbours within 20 ms share an entry. A new leader tells shut rings that the times in both are spent.
If a window ends and no page follows within 150 ms, one is written for that.

The time after a node's last answer counts for up to 0.1 s. Without that, `accepted` would have had to wait for another commit, since a trigger's page can precede the answer that acknowledges it.

**Test.** `TwoPasses.ANewLeaderKnowsWhatTheOldRingsHadPassed` failed before. Two more scenarios have a window that was announced ahead, and the incomplete record.

**Cost.** By counting, a page has 30 to 150 bytes more, and about 12 for each node that is silent or has its own time. A stall of the builders can add seven pages a second.

**What remains,** by reasoning. Time that passed while no leader heard the node, or could commit, is still unknown after a takeover, unless a complete or interim record has it.
