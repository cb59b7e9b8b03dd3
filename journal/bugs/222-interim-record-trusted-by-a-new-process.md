# A trigger node trusted an interim record whose packs were lost before it started

Status: fixed

**Found by** a model that wrote none of the code, as a lead. A model that fixed bugs in storage reproduced it.

**How it showed.** A trigger had an interim record. While no trigger node ran, both disks with its pack were emptied. The next leader called the trigger
`saved` and complete, on a pack with no copy, although the samples were still in the ring.

**Cause.** `HolderWatch` doubted a node only for what it had seen itself. It knew nothing of the time before its process began, or in which it did not hear the node,
and took that for no doubt.

**Fix.** Every storage node is in doubt as of the process's start, and as of each moment at which it is heard after a break. So older packs that a leader inherits are
fetched again, or checked.

**Test.** The last test of `tests/cluster/test_copies_after_a_takeover.py`.

**Cost.** Reasoned: the leader stops sharing earlier packs when a storage node returns, as it did when the node went. A trigger node that leads soon after its start
fetches the triggers with interim records again.
