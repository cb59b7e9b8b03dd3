# A second fetch throws away the samples of a node that has returned

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** readout-0 had been given up. A trigger on it and two other nodes waited while storage nodes restarted, so it was fetched a second time, and that waited for a frozen readout-1. readout-0 returned, and the client heard `accepted`. When readout-1 was given up, the record listed readout-0's links as `readout_unreachable`, though the samples had been in its ring. It first showed in a random run, with one data host cut off for just over the buffer and another's readout process frozen.

**Cause.** `SecondFetch::conclude` (`trigger/second_fetch.cpp`) takes one attempt whole. If the second lacks anything that the first has, the first is logged. That passed `ReturnFetch` when it was made, and is not checked again. Meanwhile `Trigger::complete` is still true, so `accepted` goes out.

**Fix.** Where each attempt has something that the other lacks, the record names the packs of both, and lists only what neither got. Where the first blamed a node, the second's reason is listed, since that has just passed `ReturnFetch`. The same loss showed where the disks had no room for a second fetch, and the record waited for the `PackMender`. Such a record now goes back to `ReturnFetch` if a node that it blames has returned.

**Test.** `test_second_fetch_keeps_a_returned_nodes_samples.py`.

**Cost.** Reasoned: such a record names up to twice as many packs.
