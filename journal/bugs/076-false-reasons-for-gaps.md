# Gaps are given false reasons

Status: open

**Found by** a model that wrote none of the code, testing samples, and others, testing the trigger service and the links.

**How it showed.** A link was silent for 8 s while the builders were frozen. The samples that it never sent were listed as `overwritten`, and `explain` blamed a readout node that had run throughout. Samples that were lost with a host's rings are listed as `link_gap`, and `explain` blames the link.

**Cause.** `Ring::why_missing` says `overwritten` of any frame that is a ring's length behind, also of one that was leapt over, so the hold area does not keep the fact that the link skipped it. New rings know nothing of the time before their first sample, and call all of it `link_gap`.

**Fix.** Not tried yet. Suggested: answer `link_gap` for samples between two stretches of `WriterHistory`, and give the time before the rings were made another reason.

**Test.** Expected to fail: the first two in `test_true_reasons.py`.
