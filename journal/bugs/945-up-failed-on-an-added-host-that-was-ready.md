# `up` failed on an added host whose nodes were ready

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A host was added, and all were started together. In about 5 of 17 starts, `up --detach` on the new host waited out its timeout and failed.

**Cause.** The new host had guessed its ports wrongly, and its supervisor took up the cluster's. `up` looked for a change of the file's text or the addresses, and went on asking at the old ports.

**Fix.** It also compares the shape, which includes the ports.

**Test.** The second of `test_a_host_follows_the_running_cluster.py`.

**Cost.** None.
