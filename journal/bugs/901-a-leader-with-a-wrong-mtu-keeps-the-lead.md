# A leader whose host drops large packets keeps the lead

Status: fixed

**Found by** a model that wrote none of the code, testing the leader.

**How it showed.** With incoming packets of over 1,500 bytes dropped for 15 s, 11,700 decisions were refused. No alarm stood, and the live time was 100%.

**Cause.** All that decided who leads was small: swaps in etcd, probes and heartbeats. A client's batch is not, and blocked its connection while the heartbeats went on.

**Fix.** Trigger nodes on different hosts send each other an echo of a jumbo frame's size five times a second. If two in a row get no answer while later probes do, that path counts as held up.
The rule for a lossy leader then moves the lead from the node where both bad paths meet, and keeps that node last in a takeover. It raises an alarm.

**Not taken.** Padding the probes would block them, so the leader could not offer the lead. Having clients ask for an acknowledgement would take a leader that has stopped reading, as it does in an overload, for a cut.

**What this does not see.** A path that drops large packets only between a client's host and the leader's. And with one trigger node dead, or on the leader's host, the two others cannot tell which end is at fault: both raise the alarm, and the lead stays.
A second model showed that the first version raised none then, since it counted the path to a silent node as sound. That is mended, with `test_dropped_large_packets_raise_an_alarm_while_a_standby_is_dead`.

**Tests.** `test_a_leader_that_gets_no_large_packets_gives_way`, `Scenario.TheLeadLeavesAHostThatDropsLargePackets`, and a mutation.

**Cost.** By arithmetic, each trigger node sends and receives 184 kB/s more, and has four more connections.
