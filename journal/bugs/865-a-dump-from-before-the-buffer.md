# A dump that begins long before the buffer loses its burst, and makes empty disks full

Status: fixed

**Found by** a model that wrote none of the code, which tested the edges of what is allowed.

**How it showed.** With `--before 1200 --after 10` all 150 links lacked the 13 s round the dump's own time. With `--before 600`, 351 triggers were refused in 19 s since storage was "full".

**Cause.** The writer listed the old part in slices of 250 ms, frame by frame, while the real samples outgrew the hold area. Admission counted only what the rings had, but then set aside room for the whole window.

**Fix.** The writer asks for the first frame that the ring or the hold area has, and lists all before it at once. The plan has one figure for a share's room, which both admission and the setting aside use.

Cutting the window at the ring's length would have been simpler. But the hold area may have older samples, and so may a ring after a leap.

**Test.** `Dump.AnHourThatHasLeftTheRingsIsListedAtOnce`, `Dump.HasWhatTheHoldAreaKeepsFromLongBeforeTheRing` and `Dumps.TakeNoRoomForWhatHadLeftTheRings`.

**Cost.** The readout node reads every stamp of a link's ring for each such gap. That was not timed.
