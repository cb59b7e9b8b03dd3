# A changed `cluster.dir` starts an empty or a stale cluster

Status: fixed

**Found by** a model that wrote none of the code, trying what the journal admits.

**How it shows.** `up` succeeds with no word, saved runs are missing, and their numbers are used again. The old folder is not touched.

**Cause.** The old folder is found only through a link beside the configuration, which was passed over if it could not be written or led nowhere. And any data in the new folder was enough.

**Fix.** After a change of `cluster.dir`, each storage folder must have got as far as the one that it replaces, by its stamp and its bookmark. A link that leads nowhere stops a start in a folder that has never been a cluster's.
A link that cannot be left beside the file or in `/var/lib/pluck` goes under `~/.local/state/pluck`, and `up` warns if that fails too. Each refusal names the link, whose deletion overrides it.

If the old folder is gone and the new one is a stale copy, nothing on that machine can tell. That is a restore on new hosts.

**Tests.** The first two of `test_folders_are_known_by_what_they_hold.py`.

**Cost.** Whoever deletes a cluster's folder and names another must delete the link too.
