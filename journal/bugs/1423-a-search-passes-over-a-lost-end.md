# A search across runs passes over a run whose end is lost

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A restore and a salvage cost a run its last 20 records. A search of all runs for one of them, by time or type, found nothing and raised nothing, and `export --all-runs` left the run out and exited with 0.

**Cause.** The runs to search were chosen by what is left of the log, so the readers that know of a lost end never saw that run.

**Fix.** A run that a salvage cut short is searched whenever the query could match a record from its start to that of the next run, give or take an hour.

**Cost.** After such a salvage, every search of all runs that names no time tells of that loss.

**Left.** `list` and `verify` of such a run only warn, and exit with 0, since what they give is right.

**Test.** `test_readers_neither_wait_in_vain_nor_deny_a_decision`.
