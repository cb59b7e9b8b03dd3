# Lost pages may cost more than they held

Status: fixed

**Found by** a model that read the project's own journal for known limits.

**How it showed.** After a `salvage`, a retry of a decision that only the lost pages had was judged as new: it was `no_run` or `too_late`, or got a new
trigger. Exclusions from those pages are forgotten. `journal/holes-in-the-log.md` also notes that a hole may claim more triggers and
times than it held, and that a run of version 1 without its start is read with the configured settings.

**Cause.** In each case the only copy of the answer was in the lost pages. The catalog sums pages up roughly, to keep every header small.

**Fix.** The retry is fixed. The log's state has the detector time of the latest salvage, and an earlier decision that is not in the log ends in `unknown`. There is no lower bound, since the
lost pages' clocks and settings are not known. A trigger whose own clock has yet to reach that time is still accepted, or a step back would turn away every trigger for as long as the step.

The lost pages may have accepted a decision up to 10 s ahead, so `salvage` waits until 10.25 s after the search began, and all of theirs lie before it. It takes the exclusions from the
[hosts' notes](../witnesses.md), which hear of a change at once.

**What stays a limit.** A hole may answer `unknown` for more times than it held, and the settings of a run of version 1 are nowhere but in its start. An exact account of a lost page needs a second copy of its contents in later pages.

**Test.** `test_salvage.py`, and the scenarios `TwoDisks.NoLeaderRefusesOrRenumbersWhatALostTailHadAccepted` and `OneNoteIsEnoughAgainstAllStorageHosts`.

**Cost.** A new decision from before a salvage ends in `unknown` too, even if its samples are still in the rings or no page was lost. So a client can no longer save a lost record again by sending its decision within the
buffer. Reasoned: one byte in each page of format version 3, and ten after a salvage.
