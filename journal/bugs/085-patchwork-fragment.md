# An excluded link's fragment is part samples and part `excluded`

Status: open

**Found by** a model that wrote none of the code, checking recorded histories.

**How it showed.** A trigger waited for a dead readout node, and overlapped one that had been saved. After `pluck exclude` its fragment had 200 samples `excluded`, 100 samples, and 200 `excluded`. The samples were right. It also shows for triggers in flight at an `exclude` or `include`.

**Cause.** Exclusion is applied to each job when it is handed out, and a record joins jobs from before and after the change.

**Fix.** Not tried yet. Suggested: widen any `excluded` gap to the whole window when the record is made. That throws away good samples, which is why it needs thought.

**Test.** Expected to fail: `test_true_reasons.py::test_an_excluded_links_fragment_is_wholly_excluded_though_a_part_was_fetched`.
