# Promised samples are given up while the disks are nearly empty

Status: fixed

**Found by** a model that wrote none of the code, reading the fix of [1457](1457-short-volumes-put-off-a-write-off.md). No release has it.

**How it shows.** In the simulator, one trigger of 10 ms waited for a host that was cut off. Large triggers came faster than the disks had room to promise, and 66 of 100 were refused, just as many as while all hosts answered. The host was written off within 20 s, with a tenth of the disks in use.

**Cause.** Since 1457, refusals for room count as one shortage through short pauses. Unsaved triggers that take the room by turns make such a series too, and no write-off ends that.

**Fix.** Such a series counts only while more is stored than is free.

**Test.** `AbsentReadouts.AreNotWrittenOffForLargeTriggersThatKeepEachOtherOut`
