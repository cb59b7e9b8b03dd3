# Triggers were taken beyond a silent node's hold

Status: fixed

**Found by** a model that wrote none of the code, trying the project's known limits.

**How it showed.** A readout node was frozen for under half the buffer while windows covered 80% of the time, and came back to a stall of the builders. 88 of 100 triggers listed its link as `overwritten`.

**Cause.** Once a trigger had an interim record, it did not count against the hold of the silent node. That node came back to more claims than it could keep, and was sent none of them.

**Fix.** A silent node's hold counts like any other, so rule A1 again speaks of every node. A refusal is better than a loss. Counting it only until the node is given up was considered, but the old triggers may still be unsaved then. The guard for an overfull node stays, since a leader may inherit one.

That alone did not help every time. While the node was silent, the leader had sent its claims through the builders too. The node might take one of those first, and then ignored the leader's own, older message. Its answer stuck in the stalled builder, and the leader sent nothing more. It now sends afresh after half a second.

**Test.** `test_silent_readout_hold.py`, and `ANodeThatComesBackToAStallKeepsAllThatWasTakenWhileItWasSilent` in the simulator. Scenarios that required such triggers to be taken now require that `busy` ends once the node is given up, and spares other modules.

**Cost.** Availability: a module of which more than `hold_s` is wanted within the buffer's length is `busy` for part of the wait for a dead node. See [82](082-dead-readout-makes-module-busy.md).
