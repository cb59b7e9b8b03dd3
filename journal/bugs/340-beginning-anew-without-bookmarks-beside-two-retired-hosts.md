# Beginning anew after a crash gets no leader beside two nodes that were retired on two machines

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** As [323](323-beginning-anew-beside-two-retired-hosts.md), but after a power cut, with all bookmarks deleted as the manual says. No leader started in 40 s, 3 times of 3. Nothing was lost.

**Cause.** A supervisor passed over a silent node only if a bookmark listed it as retired (`launch/retirement.cpp`). With no bookmark, each waited for the other's node.

**Fix.** If the nodes that answer have neither blobs nor bookmarks, a supervisor repeats its own retirement beside silent nodes of other hosts. The start still waits for each of those until its own machine speaks for it. The rule that ends a draining node is unchanged.

**Test.** The second case of `test_beginning_anew.py`.

**Cost.** None.
