# After a step back, two complete records of one window differ

Status: open

**Found by** a model that wrote none of the code, trying the known issues.

**How it showed.** A window was saved, the clocks and the link went back 8 s, and the same window was saved again with other samples.

**Cause.** A timestamp is a sample's only name, and the link took two samples with that name. Each record is true, and [of one pass only](029-record-mixes-two-passes.md).

**Fix.** None was built. A decision names no pass, so the records can agree only if the second is refused or lists a gap. Nothing bounded knows exactly which samples were saved, so that would hold for all of the repeated time. A host that was an hour ahead would then lose an hour of samples that cannot be taken again. A field in each record could tell the passes apart, but would leave them different. The step is not silent: it raises an alarm while the links wait, and the run's log keeps it.

**Test.** `test_two_passes.py::test_two_complete_records_of_one_window_are_the_same`, which is expected to fail.

**Cost.** None.
