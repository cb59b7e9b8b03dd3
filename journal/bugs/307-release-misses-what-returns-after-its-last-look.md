# Release deletes samples that came back after its last look

Status: fixed

**Found by** the model that fixed [293](293-release-misses-a-passing-node-in-service.md), by reasoning. Another model then forced it on real processes.

**How it showed.** The command of `release --accept-losses` was held on its way to the leader. Meanwhile the lost pack came back, by a
restart, in a copied file or from a retired node, and the run verified. The release then exited with 0, with two copies that lack those
samples. The same happened if a retired node was reinstated, handed the pack over, and was switched off and retired again, all within one look.

**Cause.** Only the client looked, and a command can take any time to reach a leader. And a blob from repair counted as a find only
while its sender was retired.

**Fix.** The command carries each storage node's start time and count of finds from the last look. The leader asks the nodes for them again
(`trigger/return_check.cpp`), and releases in the step in which the last one has answered with the same. A retired node that was off must still be
retired, and stay silent for a second. Each new leader asks anew. A blob now counts as a find if its sender has been retired at any time since the
receiver started.

**What stays.** A disk that returns after that step loses the run, whether the page has been committed by then or not. The manual says so, and it is what
`--accept-losses` means: a node cannot tell such a disk from one that was only down, which must free the run.

Naming the lost blobs in the release, for the nodes to spare, was considered and not built. The packs of a lost page have no known names, the
list would have to stay in every page's header, and no command reads a released run.

**Test.** `test_release_keeps_what_returns_after_its_last_look.py`.

**Cost.** `ReleaseRun` and `Surveyed` have a new field, in version 3. The rest is reasoned, and holds only for a run with losses. Its release takes a second more if a
retired node is off. It is refused if a node that answered the client does not answer the leader within 2 s, and may be refused while a reinstated node refills others.
