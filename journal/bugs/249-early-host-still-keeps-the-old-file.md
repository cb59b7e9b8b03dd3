# An early host still keeps the old file alone, if an address was edited or it has only etcd

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the operator's tools.

**How it showed.** As in bug 193, one host came `up` before the readout host had gone `down`, and then the rest came `up`.
Every `up` exited with 0, and no leader started. It takes an edit of only a host's address with the control host early, or
any edit with an early host that has only an etcd node. At 2fe2898 a leader starts. The alarms advise `retire`.

**Cause.** The early host keeps its last copy (the fix of bug 165). `is_still_in_use` (`config/inquiry.cpp:116`) asks no etcd
node, and does not count a standby's answer if only the addresses differ (`:126`). So the later hosts take the edit.

**Fix.** A starting host asks the etcd nodes too, and a standby tells its addresses.

**Test.** `test_hosts_agree_on_any_edit.py`.

**Cost.** An etcd host that was not taken down keeps an edit from holding, as the other hosts do.
