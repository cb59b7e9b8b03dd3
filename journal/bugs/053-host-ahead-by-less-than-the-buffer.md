# A host that is ahead by less than the buffer loses samples

Status: open

**Found by** a model that wrote none of the code, testing the samples' path.

**How it showed.** With a buffer of 4 s and one host 3 s ahead, decisions that were 2 s late listed its links as `overwritten`. `explain` said that the node had been frozen.

**Cause.** That host takes each sample 3 s before its time, so its lead comes out of the buffer. The samples are gone before anyone knows that they are wanted. The log named a host's clock only beyond the whole buffer.

**Fix.** Only the wrong answer is fixed: a lead over the ring's margin is logged, and `explain` names it for `overwritten` samples. The manual states the loss. Two ways to avoid the loss were considered, and neither was built. To refuse such a decision would also cost the samples of every healthy host. To lengthen the buffer by the lead in the hold areas would copy all samples all the time, in room that admission has promised.

**Test.** `test_host_ahead.py`, in which the test of the loss is expected to fail.

**Cost.** Reasoned: one more entry in the log.
