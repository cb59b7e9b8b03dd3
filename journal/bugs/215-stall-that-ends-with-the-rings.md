# A stall that ends with the rings counts as live

Status: open

**Found by** a model that wrote none of the code, trying the fixes.

**How it showed.** With `link_wait_s = 10` a host's links fell silent. After 5 s its readout node was killed and its rings were deleted, as in a reboot, and 2 s
later both came back. Of those 7 s only 2 were dead. With the rings kept, all are. With the default `link_wait_s`, 1.5 s of 3.7 were missed. The manual says that a
stretch that is never reported counts as dead. If new rings are served within 1 s, the node's own absence is missed too. It is the same at 4f80566.

**Cause.** A stall of under `link_wait_s` is reported only when it ends. The fix of [166](166-stall-on-new-rings-dated-back.md) takes it that the earlier rings have
answered for all time before the new ones (`readout/link_watch.cpp:109`). The leader dates the outage from the node's silence
(`trigger/peers/module_watch.cpp:135`), and forgets the `unreported` of the node's last answer.

**Fix.** Not tried yet. Suggested: have the node tell when its rings were first served. If that is later than its last answer, the leader logs the time from each link's
last report until then.

**Test.** Expected to fail: `test_a_stall_that_ends_with_the_rings_is_dead.py`.
