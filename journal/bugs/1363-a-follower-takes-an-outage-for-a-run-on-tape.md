# A follower takes an outage for a run on tape

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A follower opened a sound, archived run while the cluster was down for 35 s. It gave none of that run's records, and went on with the next. With `forever` it never raised.

**Cause.** Since [885](885-a-volume-on-tape-stops-readers.md), any failure to open a run was blamed on the archive if a second question found the run archived. The first had only timed out.

**Fix.** The error that an archive lacks a run's volumes is now of the kind `lost`, and a follower of a cluster passes a run only for that kind.

**Cost.** An outage that outlasts the patience ends the follower with an error, as it does for any other run.

**Test.** `test_a_follower_passes_no_sound_run_for_an_outage_that_outlasts_its_patience` failed before.
