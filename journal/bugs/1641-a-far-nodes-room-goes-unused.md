# A far storage node's room went unused

Status: fixed

**Found by** a model that wrote none of the code, by reading. No release has it, and the assured room was never at risk.

**How it showed.** A node with eight times the others' room, whose answers took 5 ms longer, got none of 100 packs.

**Cause.** [Slow answers](../sick-hosts.md) ranked before the preference for a much emptier node, and a node that is only far away answers slowly for good. The others then fill each other, and none of them ever counts as much fuller than the median. When they are full, the roomy node has no partner.

**Fix.** A much emptier node is not passed over for its heartbeats. Late copies and the leader's relief still steer packs away from it.

**Test.** `Placement.AMuchEmptierNodeIsFilledEvenIfItIsFarAway`.
