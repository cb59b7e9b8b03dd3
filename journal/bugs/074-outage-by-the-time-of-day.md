# A clock step in an outage changes the run's length

Status: fixed

**Found by** a model that wrote none of the code, reproducing the journal's known issues.

**How it showed.** All processes were down for 5 s, and the clocks were set an hour ahead. A run of 9.8 s had the length 3,609.8 s. With a step back of a minute the outage vanished.

**Cause.** A new leader that has no other measure of the outage takes it from the time of day.

**Fix.** Each page says when the leader's host and up to two readout hosts booted, by the run clock. A new leader that runs on one of them, or hears from one, in the same boot, measures the outage by that host's uptime. That is `CLOCK_BOOTTIME`, since the steady clock stands still while a host is suspended.

If all of those hosts have rebooted, and no standby watched the outage, nothing but the time of day is left, so the length cannot be known. That is a limit, which is disclosed and not cured. The leader logs it, and `livetime` and exports say so and name the outage. The opening pages carry the doubt, in case that leader dies before it has logged it. Runs that earlier releases logged have no such mark.

**Test.** `test_livetime_accuracy.py::test_a_clock_step_in_an_outage_leaves_the_length_true_or_is_named`. Its case with a reboot used to demand the true length. It now demands the statement, and that the length is off by just the step. After a step back of 60 s the outage vanishes, and is named all the same. The other cases demand a true length and no statement. All its nodes share one boot, so no test shows the measuring by a readout host, and the simulator's hosts have no uptime.

**Cost.** Reasoned: up to 60 bytes in each page, and about 17 in each answer of a readout node.
