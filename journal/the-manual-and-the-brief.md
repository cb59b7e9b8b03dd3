# Where the manual was weaker than the brief, or disagreed with itself

A model that wrote none of the code listed 21 such places at 2fe2898. This is how each was settled.

| Place | Settled |
|---|---|
| Records "never disappear", but go by a release, two lost disks, a salvage or a restore | Stands. Each is an operator's order or a second failure, and the manual names them. |
| An accepted trigger may get no record after a lost page or a salvage | [Partly fixed](bugs/045-salvage-gives-up-accepted-triggers.md). The rest cannot be fixed. |
| Samples from outside the window: a small clock error passes, and two passes differ | The first is a stated limit. The second was [bug 32](bugs/032-same-window-differs.md): a record of the second pass now lists a gap, also after `down` or a reboot. |
| A run that has lost its logged settings is read with the configured ones | Stands: [they are nowhere else](bugs/113-what-a-loss-costs.md). |
| Three hot modules in one group are `busy` | Stands, as a matter of speed. It is in the README's limits. |
| `incast` was not measured again | Stands, and the page on performance says so. |
| Accepted triggers lost samples if a readout process was away for half the buffer | Fixed: the rings' writer moves claimed samples aside. They still go with a machine's power, or by `down --force`. |
| "On two machines", though one host's nodes count as two | `up` refuses `storage_dirs` on one disk. The README's limits name the single host. |
| The README's rates lacked their conditions | It has them. |
| A takeover took "a second", "1 to 1.5 s" or "a few seconds" | The shift guide now says 1 to 2 s. |
| No single failure needs an operator, yet frozen nodes and refused folders did | The cluster goes on without one. The promises now say that these should be mended. |
| Accepted triggers are saved on full disks, but for listed cases | Room is allocated before acceptance. The cases that are left are known issues. |
| Trigger disks "hold no state", but one must keep `DIR/in-force` | The promises now say so. |
| A leader needs two etcd and storage nodes, but a cold start needs all | The shift guide now says both. |
| Run numbers are reserved on three nodes, yet two are allowed | No conflict: the limit of 1,000 runs holds only while a node in service is absent. |
| The alarms that need the monitor | The shift guide lists all five. |
| `explain` on a released run | It works, and the list of commands now says so. |
| "Connections are authenticated", but not UDP packets | The README says both. |
| The quota is "the most", but the log may exceed it | The key's description now says so. |
| A folder of version 1 could be refused at the upgrade | Fixed, as bug 21. A folder of another log is still refused. |
| Clocks must agree to 50 ms, 100 ms or 0.5 s | These are the check, the point of harm and the alarm. The page on clocks now says so. |
