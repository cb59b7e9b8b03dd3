# No room is allocated while etcd stalls

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** Triggers of 192 MB came while etcd was frozen, and the disks were filled 0.6 s later. All were accepted, and none was saved.

**Cause.** A leader told the nodes what to allocate only while etcd had just confirmed it. Since [197](197-waiting-for-room-loses-samples.md) it takes a trigger after 0.3 s if the nodes answer, though they had not been asked.

**Fix.** A leader whose need grows asks for more even when it is not confirmed. It cannot ask for less then, and asks only for half a second, so a deposed one takes no room from its successor's triggers.

**Test.** `test_filled_disks_beside_other_faults.py::test_if_they_come_while_etcd_stalls`.

**Cost.** None.
