# One record with millions of gaps deposes every leader

Status: open

**Found by** a model that wrote none of the code, reproducing the journal's known issues.

**How it showed.** 100 links dropped every second frame, and one trigger asked for 20 s of them: 15.6 million gaps. There was a takeover every 5 to 9 s, and the record was unsaved after 79 s. With half as many gaps it was saved after two takeovers.

**Cause.** `LogWriter::append_gap_parts` encodes and seals all of a record's parts in one step of the leader's thread. This is from reading, not from a profile.

**Fix.** Not tried yet. Suggested: append one part in each step, within the budget.

**Test.** Expected to fail: `test_long_steps.py::test_a_record_with_millions_of_gaps_costs_no_takeover`. The real size needs 8 GB, so the test has a quarter of the gaps, and a leader that runs for a tenth of the time.
