# Python's busy state flickers to free while etcd is away

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and the monitor.

**How it showed.** With etcd frozen and `status` at `no_leader`, `submitter.busy` said running and not busy in 173 of
400 looks, with a state from before the outage. With the trigger nodes frozen it is always `leaderless`.

**Cause.** Reasoned from the code: such a leader stops its heartbeats (`Sessions::step`), but still welcomes each new
Hello. `LeaderLink::is_alive` counts a Welcome as life, and `BatchSubmitter::busy_state`
(`python/batch_submitter.cpp:85`) then returns the old state.

**Fix.** A leader that etcd does not answer follows each Welcome with a busy state of `leaderless`. Withholding the Welcome would keep decisions from a leader that can still claim their samples, and a long outage would then lose them.

**Test.** `test_the_busy_state_knows_a_leader_without_etcd.py`.

**Cost.** None.
