# Hosts never hear that the format was raised

Status: fixed

**Found by** a model that wrote none of the code, by reading.

**How it shows.** `pluck apply` raises the format from a machine without a trigger node, and says that each host speaks it after its next `down` and `up`. If the control hosts' files lack the key, they speak 5 for good,
over a log of format 6. The host that had applied it lowers its own copy to 5 again.

**Cause.** A leader that speaks 5 has no field for the format, so hosts read it from the key in the logged text. The next start replaces that text with the leader's file.

**Fix.** An inquiry that a leader answers in version 5 also asks for its status, which has the log's format. A host that starts before the leader notes it in its copy, and speaks it from its next start.

**Test.** `test_hosts_learn_of_it_though_their_files_lack_the_key`, in which each host has its own folder. In the other tests of the format all nodes share one copy.
