# A volume has its name while it is half written

Status: fixed

**Found by** a model that wrote none of the code, following other testers' leads.

**How it showed.** The second folder's server failed the rename that names a volume. The next attempt copied it from the first folder under its final name. A tape mover took it half way, and deleted it.

**Cause.** Only an archiver's first attempt used a draft. Copying a whole volume counted as mending, and `pluck archive` always wrote in place.

**Fix.** Each folder that has nothing under the volume's name gets a draft, whoever writes it, and that is renamed once both copies are verified. `pluck archive` uses the same draft each time, so it still resumes.
No code creates a folder under a volume's name.

**Test.** The first two of `test_a_volume_is_named_once_it_is_whole.py`.

**Cost.** A copy that cannot be finished, because a file has no good source, stays a draft.
