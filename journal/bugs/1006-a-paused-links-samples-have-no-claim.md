# A dump has no claim on what a paused link catches up on

Status: fixed

**Found by** a model that wrote none of the code, testing the fix of [910](910-a-silent-readout-node-is-given-up.md).

**How it showed.** A link process was paused for 6 s, and its readout process was then out for 10 s of the 32 s allowed. The dump lacked 3.9 s as `overwritten`. Before the fix of [918](918-a-paused-link-process-holes-a-dump.md), the pause alone cost such a gap.

**Cause.** That fix had `ShareClock::worth_claiming` leave the silent stretch out, and only a running readout process claimed it again.

**Fix.** The stretch is claimed again. Other work on dumps' claims had done that by the time of the report.

**Test.** `AbsentReadouts.KeepWhatAPausedLinkHasCaughtUpOnInTheirAbsence`. It came after the fix, and was never seen to fail.

**Cost.** Not measured.
