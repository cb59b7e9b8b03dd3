# A readout node is given up 3 s after the builders return from a stall

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** With `buffer_s = 8` and the builders frozen, five triggers were `accepted`, and readout-0 was frozen for 9 s. The builders came back, and readout-0 6 s after them. All five records listed its links as `readout_unreachable`, though it held the samples. The manual allows it the buffer's length. After 1 s nothing is lost. A killed process fares the same, and so does a node whose port comes back 6 s after the others from a switch outage of 14 s (`buffer_s = 10`).

**Cause.** `ReadoutWatch::review_silences` (`trigger/peers/readout_watch.cpp`) counts a node's silence through the stall, and only puts the verdict off for `time_to_reconnect`, 3 s.

**Fix.** A node's silence counts from the last moment at which the leader heard no builder or could not commit, so the node has a whole ring's length after a stall. What a leader passes on to the next one counts in the same way. A node that an earlier leader had waited for in full is still given up 3 s after a stall.

**Test.** `test_readout_is_waited_for_after_a_stall.py`.

**Cost.** Reasoned: after a stall, triggers on a node that is really dead wait for the buffer's length, and not for 3 s. Further stalls begin that wait anew, [up to a limit](277-stalls-keep-a-dead-node-awaited.md).
