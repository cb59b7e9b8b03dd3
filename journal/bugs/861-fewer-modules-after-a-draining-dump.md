# Fewer modules after a `down` with a draining dump crash every leader

Status: fixed

**Found by** a model that wrote none of the code, which tested the system under stress.

**How it showed.** A dump of 1,500 modules drained across `down`, and `up` had 150. Trigger nodes crashed 26 times in half a minute.

**Cause.** The dump's modules indexed `RecordedTimes::ends_`, which has the size of the present detector.

**Fix.** Only the modules that still exist are noted, and `RecordedTimes::add` asserts that. The other state that outlives a change was read for the same mistake: unsaved triggers, `behind`, `skipping`, `excluded`, `recorded_lags`, the office's silent nodes, and a dump's shares and room. Each is already bounded where it is used.

**Test.** `test_a_dump_that_drains_at_down_is_saved_after_an_up_with_fewer_modules`.

**Cost.** One comparison for each complete record.
