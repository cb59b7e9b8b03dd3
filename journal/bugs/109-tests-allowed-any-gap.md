# Three cluster tests allowed any gap, accepted or not

Status: fixed

**Found by** a model that wrote none of the code, reading the tests against the manual.

**How it showed.** By reading. `test_partitions.py` and `test_lost_data.py` allowed any `overwritten`, the second also any gap on a restarted
link, and `test_records.py` any gap at all.

**Cause.** A test's `may_miss` sees the record and the gap, but not when a client heard `accepted`.

**Fix.** The history check itself now refuses `overwritten` for a sample that was in the buffer at the first `accepted`, whatever a test
allows. Only a test that destroys rings can turn that off, with `loses_rings`. A restarted link may lack only the samples of its outage, as
`link_gap` or `not_arrived`. The tests of records name their link, reason or time, and `any_gap` is gone. All passed as they were.

**Test.** `test_checker.py`: `test_no_fault_excuses_overwriting_what_a_client_was_promised` and
`test_a_link_s_outage_costs_only_the_samples_of_that_time`.

**Cost.** None.

**Second review.** Another reader found these rules stricter than before, and no hole in them.
