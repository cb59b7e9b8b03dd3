# `down` can end another program

Status: fixed

**Found by** two cluster tests on a very busy machine with 32,768 process ids. In one a storage node ended cleanly as it started, and in the other `etcd --version` was terminated.

**Cause,** from reading the code; who sent those two signals was not seen. `down` lists its processes once, waits for the run, ends the supervisor, and then signals every id on the list. By then the supervisor has ended its nodes, and an id may be another program's.

**Fix.** The list has each process's time of birth, and only those that still have it are ended.

**Test.** `AProgramThatHasGotTheIdOfAnEndedNodeIsLeftAlone` in `running_test.cpp`.
