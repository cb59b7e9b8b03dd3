# After a reboot with the clock ahead, a dump is called written in mid-window

Status: fixed

**Found by** a model that wrote none of the code, which tested the clients and the latest fixes to dumps.

**How it showed.** At 22 s of 50, `status` said "draining", and `run stop` returned at once.

**Cause.** A search put off all samples before the host's clock, and what was put off counted as written.

**Fix.** It counts so only if it is known to be written, or its time has passed by every witness.

**Test.** `Dump.IsNotCalledWrittenAfterARebootWithTheClockAhead`.

**Cost.** None.
