# After an upgrade of the file, a crashed node came back as the new version

Status: fixed

**Found by** a model that wrote none of the code, testing the project's known issues.

**How it showed.** With 88ce916 running and its file replaced, a killed readout process came back as the new version and
was refused. Later records listed `readout_unreachable`.

**Cause.** The supervisor starts nodes by its program's path.

**Fix.** The first idea, to have the supervisor start `/proc/self/exe`, would do nothing for an upgrade from either
release, whose supervisors are the ones that run then. So the node does it: if its parent is a supervisor that was
started by the same path and runs another file, it executes that file. A node that systemd starts has no such parent,
and still comes back as the installed version.

**Test.** `tests/cluster/test_restarts_in_a_run.py`.

**Cost.** Reasoned: one look into `/proc` at a node's start. A node that is restarted in this way is called `exe` in
`top`.
