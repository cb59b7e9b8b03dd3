# One node that runs an edit makes restarting servers leave the readout hosts

Status: fixed

**Found by** a model that wrote none of the code, trying the last fixes.

**How it showed.** The servers restarted in a run with an edited file, and a new storage host was already up with it. They took the edit although the readout
host answered with the old file, and an accepted trigger lost its samples.

**Cause.** The fix of bug 287 gave way to any node that ran with the edit.

**Fix.** A host gives way only if a readout node runs with the edit and none with the old file. Only a readout node outweighs a silent readout host, too.

**Test.** `test_servers_do_not_leave_a_running_readout_host.py`.

**Cost.** Readout hosts that boot at different moments could still differ: bug 305.
