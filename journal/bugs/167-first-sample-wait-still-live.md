# The wait for a new ring's first sample can still count as live

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** A host came back with new rings, and its readout process restarted once more before the links sent. Records lacked 3.03 s, and `livetime` had 1.77 s dead. The test has a longer `link_wait_s`. It also showed, twice, with no second restart, when the first sample came within about 0.1 s after `link_wait_s`: 3.54 s missing and 1.46 s dead.

**Cause.** The fix of [73](073-late-first-sample.md) keeps the start of the wait in the process's memory (`LinkWatch::note_start`, `readout/link_watch.cpp:109`). It also drops a wait that has become a stall, though no leader may have been told of that stall yet.

**Fix.** The rings' block has the time at which a readout node first served it, by the steady clock, in a word that was spare. A restarted node goes on with that wait. The wait is dropped only if a leader was told of it as a stall.

**Test.** `test_dead_time_after_new_rings.py`. No test forces a first sample into the moment between a stall and its report.

**Cost.** None. The block's format is the same.
