# Lost pages may cost more than they held

Status: open

**Found by** a model that read the project's own journal for known limits.

**How it showed.** After a `salvage`, a retry of a decision that only the lost pages had is judged as new: it is `too_late`, or gets a new
trigger. Exclusions from those pages are forgotten. `journal/holes-in-the-log.md` also notes that a hole may claim more triggers and
times than it held, and that a run of version 1 without its start is read with the configured settings.

**Cause.** In each case the only copy of the answer was in the lost pages. The catalog sums pages up roughly, to keep every header small.

**Fix.** None was built, for these reasons.

- A retry from the lost tail cannot be told from a new decision of the same time. Answering `unknown` to all of them would turn away real
  triggers whose samples are still in the rings. Judged as new, a key still ends with one record at most, since its first is gone.
  Answering `unknown` only in place of `too_late` would lose nothing, but needs the tail's times in every later page.
- Exclusions in the lost pages, and the settings of a run of version 1, are nowhere else. `salvage` says that the exclusions are gone.
- An exact account of a lost page needs a second copy of its contents in later pages, which is a new format.

**Test.** The last test of `tests/cluster/test_damaged_end.py`, expected to fail. It shows the retry.

**Cost.** None.
