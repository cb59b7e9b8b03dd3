# A cluster disowns a run that it has archived and freed

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** An earlier run's trigger stayed unsaved across run 2 and a cold start, and was then saved by a slow commit. Run 2 was archived by hand and freed. `get` then gave none of its 100 records, though `--archive` gave all.

**Cause.** The volume was named by the era of the page that stopped the run, but ended at the run's last event, in the next era. That pair is a position in no history.

**Fix.** One function takes both from the last page. Volumes that the release wrote in this way look just like those of a history that was given up, so they still read only with `--archive`, which the error now says.

**Test.** `test_a_cluster_knows_its_volumes.py`. One long pause of the storage nodes did not force a slow commit; short ones in a row do.

**Cost.** None that was seen.
