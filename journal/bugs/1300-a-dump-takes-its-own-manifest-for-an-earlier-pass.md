# A dump takes its own manifest for one of an earlier pass

Status: fixed

**Found by** the simulator, in seed 3000159 on 72a98597.

**How it shows.** A leader orders a dump and dies before it has committed it. The next one leaves it out, and then orders it again for the client's retry. The record lists one sample as `link_gap`, with no reboot and no wrong clock.

**Cause.** A writer that does not know whether its host has rebooted searches for manifests. The times in those of earlier rings are spent (R2). It told them from its own by their times: whatever it had not written, and had not been told to write, was of earlier rings.
A share that is left out forgets what it was told to write. So a manifest that was on its way to the disk just then passed for one of earlier rings.

The same rule failed the other way too. After a reboot with a slow clock, both passes are told to write the same times. If the process then restarted during its search, the first pass was not noticed, and a dump with both was called complete.

**Fix.** The standing orders keep the random part of the names of each share's last 64 writers. A manifest is judged by its name and by those of its blobs.

**Cost.** A few bytes of shared memory for each writer. Nothing that is sent or on a disk changes.

**Tests.** `Dump.IsCompleteThoughALeaderLeavesItOutAndOrdersItAgain` and `Dump.IsNotCompleteInATimeOfEarlierRingsThoughItsWriterRestarts`.
