# A host that was ahead by less than the buffer lost samples

Status: fixed

**Found by** a model that wrote none of the code, testing the samples' path.

**How it showed.** With a buffer of 4 s and one host 3 s ahead, decisions that were 2 s late listed its links as `overwritten`. `explain` said that the node had been frozen.

**Cause.** That host takes each sample 3 s before its time, so its lead came out of the buffer. The samples were gone before anyone knew that they were wanted. The log named a host's clock only beyond the whole buffer.

**Fix.** Each `Keep` tells the node its lead, and the node holds that much more of each link as it leaves the ring. This had been rejected because admission has promised the hold areas' room. But these frames take only what the claims leave, and make way for them at each plan. Samples need memory, so a `hold_s` that is shorter than the lead still loses the rest, and `explain` then names the clock. The longer buffer takes one lead to fill, after the step or after a restart of the readout process.

**Test.** `test_host_ahead.py`.

**Cost.** Reasoned: while a host is ahead, its readout process copies every sample once. `Keep` has a new field.
