# Beside a roll, `run stop` and `down` left a run going

Status: fixed

**Found by** a model that wrote none of the code, testing the leader.

**How it showed.** `run roll` and `run stop` at once both exited 0, and the new run went on. `down` then freed the
samples of over 40 accepted triggers, and `pause` said that no run was open.

**Cause.** A client read the committed run number and named it. The leader answered a stop of an earlier run with
success.

**Fix.** A stop, pause or resume of an earlier run fails, and says so, while a later run is open or draining. It has
then done nothing, so the command line, the libraries and `down` read the head and give it again. The page shows the
failure, since its user confirmed one run's end. A stop that means any later run was rejected: a stale one would end
somebody else's run.

**Test.** `tests/cluster/test_racing_commands.py` and `test_down_proof.py` hold the command on its way while a roll
passes it.

**Cost.** Reasoned: a further round trip for a command that fails.
