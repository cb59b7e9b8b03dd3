# One damaged byte parts a run that spans a restart

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With one byte of its last page changed, readers with `--archive` took the run for two of different histories, and gave none of 400 records.

**Cause.** That a later era follows from an earlier one was read from a single page. A last volume with a damaged manifest also counted as a history of its own.

**Fix.** Any page of that era will do. A volume with a damaged manifest is counted to a run of its cluster that lacks its end. It adds no data, so a wrong guess only names one more file.

**Test.** `test_one_damaged_byte_does_not_part_a_run_that_spans_a_restart` in `test_bad_blocks_in_archives.py`.

**Cost.** None that was seen.
