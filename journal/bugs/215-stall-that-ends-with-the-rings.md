# A stall that ends with the rings counts as live

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes.

**How it showed.** With `link_wait_s = 10` a host's links fell silent. After 5 s its readout node was killed and its rings were deleted, as in a reboot, and 2 s
later both came back. Of those 7 s only 2 were dead. With the rings kept, all are. With the default `link_wait_s`, 1.5 s of 3.7 were missed. The manual says that a
stretch that is never reported counts as dead. If new rings are served within 1 s, the node's own absence is missed too. It is the same at 4f80566.

**Cause.** A stall of under `link_wait_s` is reported only when it ends. The fix of [166](166-stall-on-new-rings-dated-back.md) takes it that the earlier rings have
answered for all time before the new ones (`readout/link_watch.cpp:109`). The leader dates the outage from the node's silence
(`trigger/peers/module_watch.cpp:135`), and forgets the `unreported` of the node's last answer.

**Fix.** Each answer of a node says since when its rings have been served. When that changes, the leader logs the time from each link's last report until then as `link`, and the node's absence as `readout`. The leader may die with the rings, as in a power cut. So each page lists the links that are over 0.1 s behind, and since when. The next leader counts them from then. Counting all of `link_wait_s` as dead would have needed no list, but would overcount at each power cut.

**Test.** `test_a_stall_that_ends_with_the_rings_is_dead.py`, with and without the leader's death.

**Cost.** Reasoned: about 17 bytes in each answer of a readout node, and in each page up to 256 entries while links are behind. The leader looks at each node's last answer once a page. The first version also counted the second before each restart as dead, which was bug [279](279-second-before-a-restart-is-dead.md).
