# Lost pages may cost more than they held

Status: open

**Found by** a model that read the project's own journal for known limits.

**How it showed.** After a `salvage`, a retry of a decision that only the lost pages had was judged as new: it was `no_run` or `too_late`, or got a new
trigger. Exclusions from those pages are forgotten. `journal/holes-in-the-log.md` also notes that a hole may claim more triggers and
times than it held, and that a run of version 1 without its start is read with the configured settings.

**Cause.** In each case the only copy of the answer was in the lost pages. The catalog sums pages up roughly, to keep every header small.

**Fix.** The retry is fixed. The log's state has the detector time of the latest salvage, and an earlier decision that is not in the log ends in `unknown`. There is no lower bound, since the
lost pages' clocks and settings are not known. A trigger whose own clock has yet to reach that time is still accepted, or a step back would turn away every trigger for as long as the step.

**What is open.**

- The lost pages may have accepted a decision up to 10 s ahead. If the salvage came within that time, its retry cannot be told from the next run's first triggers, and to answer `unknown` would turn all of those away.
  It is `unknown` instead of `too_late`, and otherwise judged as new. Its key still ends with one record at most, since its first is gone.
- Exclusions in the lost pages, and the settings of a run of version 1, are nowhere else. `salvage` says that the exclusions are gone.
- An exact account of a lost page needs a second copy of its contents in later pages, which is a new format.

**Test.** `test_a_retry_of_a_decision_that_only_the_lost_pages_had_ends_in_unknown` in `tests/cluster/test_damaged_end.py`, and the scenario `TwoDisks.NoLeaderRefusesOrRenumbersWhatALostTailHadAccepted`.
The last test of that file shows the exclusion, and is expected to fail.

**Cost.** A new decision from before a salvage ends in `unknown` too, even if its samples are still in the rings or no page was lost. So a client can no longer save a lost record again by sending its decision within the
buffer. Reasoned: one byte in each page of format version 3, and ten after a salvage.
