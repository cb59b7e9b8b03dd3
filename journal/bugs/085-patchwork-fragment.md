# An excluded link's fragment is part samples and part `excluded`

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories.

**How it showed.** A trigger waited for a dead readout node, and overlapped one that had been saved. After `pluck exclude` its fragment had 200 samples `excluded`, 100 samples, and 200 `excluded`. The samples were right. It also shows for triggers in flight at an `exclude` or `include`.

**Cause.** Exclusion is applied to each job when it is handed out, and a record joins jobs from before and after the change.

**Fix.** The manual was wrong, and the code is unchanged. It said that the whole window is missing, and in the next sentence that a change applies to what is fetched after it. The first was meant of triggers that come after the exclusion. The behaviour harms nobody: the samples are right, the rest is listed with its true reason, and the record is not `complete`. Widening the gap would throw away samples that are already stored and cannot be replaced. The manual now says what such a trigger gets. A model that did not write this change checked it, and agreed.

**Test.** `test_true_reasons.py::test_an_exclusion_keeps_what_a_trigger_had_fetched_and_nothing_else` replaces the test that demanded no samples. It demands exactly the samples that had been fetched, with their values, and none for the same window asked after the exclusion. 2fe2898 behaves the same.

**Cost.** None.
