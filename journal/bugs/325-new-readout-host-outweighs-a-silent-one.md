# A new readout host that runs an edit outweighs a silent readout host

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The file was edited ahead of time to move a readout node to a new host, which was already up. The servers restarted in a run while the old
readout host was silent for 8 s. They took the edit, and an accepted trigger was saved with samples missing. It still showed after the fixes of bugs 285 and 305.

**Cause.** Any readout node that ran with the edit was taken to have ruled out a running readout host (`launch/copy_keeping.cpp`, at the start and while
waiting for a leader). A host with no earlier copy takes the file without ruling out anything.

**Fix.** Only readout nodes on hosts that had one in the earlier configuration are asked. Hosts are known by name, since an edit may give one a new address.

By the code, a new machine that is given the old host's name while that one still runs is taken for it. That was not tried. Never outweighing a silent host
was rejected, because hosts that boot in turn could then stay split over an edit (bug 295).

**Test.** `test_a_new_readout_host_outweighs_no_silent_one.py`.

**Cost.** Reasoned: if an edit moves every readout node to new hosts, a server that has kept its copy since `down --keep-run` takes it only after a plain `down`. If the other servers have taken it, a leader may wait for that too.
