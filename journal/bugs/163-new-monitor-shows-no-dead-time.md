# A monitor that starts without a leader shows 0% dead time

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and the monitor.

**How it showed.** Two etcd members were frozen in a running run, and the monitor restarted. It showed the run as
`running` with no leader, and a dead time of 0%, also in `monitor_recent_dead_ratio`. Without the restart it is over 50%
by then. `no_leader` does fire.

**Cause.** `Trends::take_step` (`monitor/trends.cpp:107` to 120) takes the phase from `last_state_`, which is set only
while a leader is known or unheard.

**Fix.** Until it has heard a leader, the monitor takes the run's phase from a standby. With no phase at all, the time is not known.

**Test.** `test_a_new_monitor_counts_time_without_a_leader_as_dead.py`.

**Cost.** None.
