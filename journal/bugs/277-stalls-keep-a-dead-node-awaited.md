# Repeated stalls keep triggers waiting for a dead readout node

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes.

**How it showed.** With `buffer_s = 7`, a readout node was killed, and the builders were frozen for 2 s of every 7. After 35 s an accepted trigger on that node still had no record.

**Cause.** Since the fix of [152](152-readout-given-up-3-s-after-a-stall.md), each stall begins the wait for a silent node anew.

**Fix.** A node is also given up once it has been silent for twice the ring's length outside stalls. One stall can never add up to that, so the node still has a whole buffer after it. To pause the count during a stall would have shortened that.

**Test.** `test_readout_is_waited_for_after_a_stall.py::test_stalls_that_keep_coming_do_not_keep_triggers_waiting_for_a_dead_node`.

**Cost.** Reasoned: after a second or later stall the node may have less than a buffer left, but at least 3 s. Stalls that are less than 3 s apart keep triggers waiting, as they always have.
