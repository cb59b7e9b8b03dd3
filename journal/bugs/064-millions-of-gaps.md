# One record with millions of gaps deposes every leader

Status: fixed

**Found by** a model that wrote none of the code, reproducing the journal's known issues.

**How it showed.** 100 links dropped every second frame, and one trigger asked for 20 s of them: 15.6 million gaps. There was a takeover every 5 to 9 s, and the record was unsaved after 79 s. With half as many gaps it was saved after two takeovers.

**Cause.** `LogWriter::append_gap_parts` encodes and seals all of a record's parts in one step of the leader's thread. The planner also gathered and sorted the gaps on that thread, unless it happened to be under load.

**Fix.** `LongRecords` appends one part for each write to etcd, one record after another, and the record counts as appended only with its last part. Once 65,536 gaps have been reported, the planner's rounds run on its own thread, until it has forgotten them. With 15.6 million gaps the longest step now took 63 ms of processor time. The gaps' memory is freed on another thread too. One pass over a record's gaps is left on the leader's thread, so that grows with the record.

**Test.** `test_long_steps.py::test_a_record_with_millions_of_gaps_costs_no_takeover`. The real size needs 8 GB, so the test has a quarter of the gaps, and a leader whose steps are stretched to ten times their processor time.

At first the test stopped the whole process for 45 ms of every 50. On a crowded machine that deposed the leader in about half of the runs, even with no step over 8 ms. The wrong guess was that steps added up, which led to the pacing by writes to etcd. The likely cause is that the leader's thread got no processor in its 5 ms, beside the planner's. A wait for a lock of that thread was not ruled out, and the new test does not stretch such waits.

**Cost.** No format changes. Reasoned: other records wait while the planner's thread gathers such a record, and each round costs the waking of that thread while gaps are many.
