# A changed `cluster.dir` starts an empty or a stale cluster

Status: open

**Found by** a model that wrote none of the code, trying what the journal admits.

**How it shows.** `up` succeeds with no word, saved runs are missing, and their numbers are used again. The old folder is not touched.

**Likely cause,** by reading. The old folder is found only through a link beside the configuration, which is passed over if it cannot be written or leads nowhere. And `check_still_used` is content if the new folder has any data.

**Test.** `test_a_start_that_would_leave_records_behind_is_refused`. No fix has been tried.
