# Live time misses a short stall that ends as the leader dies

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and the monitor.

**How it showed.** A link stalled for 1.5 s, and the leader was killed 20 or 60 ms after the stall's end. The record had
a gap of 1.5 s, and `livetime` no `link` time at all. Kills 20 and 200 ms before the end, or 150 ms after it, and
freezes 200 ms before it, lost nothing. The test widens the moment by pausing storage.

**Cause.** The readout node marks a loss as told when it reports it (`readout/link_watch.cpp:134`), not when it is
committed.

**Fix.** A readout node remembers each link's last four gaps of 0.1 s or more, and tells each new leader of them for a second. The leader logs those that ended no more than 1 s before the log did, each in its true place. Readers count a stretch once however often it is logged, so no acknowledgement is needed. Shorter gaps are logged only as sums, and cannot be told twice. A leader holds back less than 0.1 s of them for each module, and each page names the modules for which it may be doing so. The next leader counts that 0.1 s as dead.

**Test.** `test_livetime_counts_a_stall_that_ends_as_the_leader_dies.py`, and `LiveTime.HasTheShortGapsThatADyingLeaderWasAddingUp`.

**Cost.** Reasoned: longer answers from readout nodes for a second after a takeover, for links that have had such a gap in the last minute. A takeover adds up to 0.1 s of `link` time to a module that has just had a gap. A spell of gaps costs one more page at its end.
