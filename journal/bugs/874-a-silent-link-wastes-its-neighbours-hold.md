# After a restart, a silent link wastes its neighbours' hold for a dump

Status: fixed

**Found by** a model that wrote none of the code, which tested the clients and the latest fixes to dumps.

**How it showed.** Beside a silent link, two outages of the readout process, each 16 s of the 24 s allowed, cost a healthy link 10 s.

**Cause.** A share's steady time stood still while its process was out, so the silent link's gap became final that much later. Until then that time is claimed for the whole module.

**Fix.** The time goes on by the host's uptime. The first try used the steady clock, which the simulator rightly gives each process anew, and dumps ended early there. A silent link's last `link_wait_s` is still claimed, and shortens the outage that its module bears by as much.

**Test.** `test_a_silent_link_takes_no_hold_from_its_neighbour_after_restarts`. Simulated hosts have no uptime.

**Cost.** A field in version 5 of the standing orders.
