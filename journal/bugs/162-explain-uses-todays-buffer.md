# `explain` judges old runs by today's buffer and readout nodes

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and the monitor.

**How it showed.** A late trigger's overwritten samples had the cause `late_trigger`. After `buffer_s` was raised from 2
to 10, the same record had `slow_readout`: "The decision came in time, but readout-3 was frozen or down". No node had
failed, and readout-3 did not exist in that run (`readouts` had gone from 2 to 4).

**Cause.** `explain/explanation.cpp:184` and 106 use `config_.buffer`, and line 79 trusts today's layout if only the
detector is the same. `RunSettings` has neither.

**Fix.** Each page's state has the buffer, the layout and the number of readout nodes, and `explain` takes them from the page that accepted the trigger. The run's settings would not do, since a run can outlast a change of these. Pages of earlier versions lack them, and are still judged by today's configuration.

**Test.** `test_explain_keeps_its_causes_when_the_configuration_changes.py`.

**Cost.** Reasoned: about 8 bytes in each page.
