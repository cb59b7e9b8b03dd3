# A `down` that is killed in its last step leaves the readout nodes frozen, and `up` does not thaw them

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes of `down`.

**How it showed.** `down` got SIGKILL while the readout nodes were frozen. They stayed so, the supervisor did nothing,
and `up` failed with "readout-0, readout-1 are not ready", with no cause. SIGTERM and SIGINT do no harm.

**Cause.** Only the destructor of `FrozenReadouts` (`launch/running.cpp`) and a further `down` send SIGCONT.

**Fix.** Before the freeze `down` forks a child in a process group of its own, which thaws the nodes when its parent's end of a pipe closes.
Having `up` thaw them was the first idea, but until somebody ran it the nodes would have stayed frozen.

**Test.** `test_killed_down.py`, in which a preloaded library kills `down` just after its first SIGSTOP.

**Cost.** One short-lived process for each `down`.
