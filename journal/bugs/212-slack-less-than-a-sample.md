# An outside source with slow samples was taken to have leapt

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** Once, `ring_writer` with a sample period of 5 ms lost a second at a restart, and 6 s when its host stepped ahead. Before the fix of [117](117-two-boards-and-outside-writers.md) it lost neither. A unit test repeats the restart.

**Cause.** A piece ends with a whole sample, so its end is up to a sample ahead of the clock, by a varying amount. `LeapWatch` allowed an outside source only 2 ms.

**Fix.** A piece counts as ahead of its host only if it is so by over a sample. To widen all of the slack to a sample would have hidden leaps of one. The step of the host was not tried again.

**Test.** `TrueClock.AnOutsideSourceWithSlowSamplesLosesNoneOfThemAfterARestart`.

**Cost.** Reasoned: where a sample lasts over 2 ms, a leap that leaves a source's last sample no later than the host's clock is believed, like the end of a lag.
