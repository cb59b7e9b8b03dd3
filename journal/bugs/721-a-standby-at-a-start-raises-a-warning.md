# A standby that is catching up can raise a warning at a start

Status: open

**How it showed.** `test_a_normal_start_raises_no_alarm` failed once in a full run of the tests. Half a second after `up`, `status` showed `node_trouble` for a standby that was "catching up with the log".

**Cause.** That warning is dropped only while `is_starting` holds. Why it did not hold at that moment is not known. The test is unchanged.
