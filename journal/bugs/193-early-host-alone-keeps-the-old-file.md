# A host that comes up before the last `down` alone keeps the old file, and no leader starts

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of salvage, restores and `up`.

**How it showed.** `buffer_s` was edited everywhere. The control and storage hosts went `down`, the control host came `up` (as
after a reboot), and only then did the readout host go `down`. The rest came `up`. Every `up` exited with 0, with a warning, but
no leader started. Before the fix of bug 165 one did. Another `down` and `up` should cure it.

**Cause.** The control host keeps its last copy as in force, since the readout host still ran (`launch/copy_keeping.cpp:65`). The
later hosts ask only readout and storage nodes (`is_still_in_use`, `config/inquiry.cpp:104`), find none, and take the edit.
Neither side follows the other without a leader.

**Fix.** A starting host asks the trigger nodes of its last copy too.

**Test.** `test_hosts_agree_on_an_edit.py`.

**Cost.** In that order of commands the edit does not hold until the next `down` on every host, and `up` says so.
