# A `down` that is killed in its last step leaves the readout nodes frozen, and `up` does not thaw them

Status: open

**Found by** a model that wrote none of the code, testing the fixes of `down`.

**How it showed.** `down` got SIGKILL while the readout nodes were frozen. They stayed so, the supervisor did nothing,
and `up` failed with "readout-0, readout-1 are not ready", with no cause. SIGTERM and SIGINT do no harm.

**Cause.** Only the destructor of `FrozenReadouts` (`launch/running.cpp`) and a further `down` send SIGCONT.

**Fix.** Not tried yet. Suggested: `up` sends SIGCONT to the host's readout nodes, or names a stopped process.

**Test.** Expected to fail: `test_up_thaws_what_a_killed_down_froze.py`. It watches for the freeze, which is short.

The test is not strict, since a busy machine can miss the freeze.
