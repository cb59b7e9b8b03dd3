# `up` fails on a host that was dead through a change, though its nodes are at work

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The readout host crashed. The others were taken down, `buffer_s` was changed on every host, and they were
started. On the readout host `up --detach` then waited its whole timeout and exited with 1: its nodes "are not ready, no trigger
node leads". The cluster had been healthy, with those nodes, since the first seconds.

**Cause.** `up` starts from the host's old copy. The supervisor takes the cluster's configuration and starts the nodes again, but
`wait_until_ready` (`launch/up.cpp:170`) goes on asking with the old one, which they refuse. A foreground `up` waits in the same
way before it notifies systemd.

**Fix.** The wait looks at the host's copy in force twice a second, and goes on with the new one if that was replaced. The time
limit is for both together.

**Test.** `test_up_succeeds_on_a_host_that_missed_a_change.py`.

**Cost.** None.
