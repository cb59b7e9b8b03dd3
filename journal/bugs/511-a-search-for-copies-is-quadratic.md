# A search for copies is quadratic in the storage nodes

Status: open

**Found by** a profile of the leader on [ten racks](../ten-racks.md), just after a lost rack was given up. Over half of the sequencing thread was reading the clock and in `BlobReader`. 262,000 triggers were refused as `busy`. No answer was wrong.

**Cause,** from reading the code. Once a named node has failed, a search asks all nodes. Each of their answers calls `advance`, which goes through all nodes again, and reads the clock several times for each.

**Changed, and not measured on ten racks.** Only a named node's answer advances the search, and nodes that lack the blob cost no reading of the clock. Each search still asks every node, so the stall may remain.
