# Third audit of changed tests

A model that wrote none of them read the changes to tests from 2f0afabf to bbfbdc4f.

It found two that were weaker without enough reason: the scenario of bug 510, and `Dumps.OutlastClocksThatAreAheadForAMoment`. Both old scenarios now run again, beside their replacements.

It accepted six as weaker but justified. Their tightenings were not made: a twin should excuse only a head, capacity should be tried with two full hosts and one stand-in, `alarms_of` should add related alarms only for readout nodes,
the excerpts should have twice the rounds, and the package's links should be checked in all folders. The stage meter's test needs none. It also found [bug 625](bugs/625-a-dumps-claims-after-a-links-return.md).

**One mutation was removed afterwards, without an audit.** It let the leader take a dump's window for over when clocks step ahead. The writer now judges that by itself, and no scenario caught the mutation, nor did seven minutes of seeds.
The leader's rule still decides how long a dead host is waited for, so that has no test which is known to catch its removal.
