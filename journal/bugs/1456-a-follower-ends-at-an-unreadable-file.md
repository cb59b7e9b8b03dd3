# A follower ends at an archived file that it cannot read

Status: open

**Found by** a model that wrote none of the code, trying to break the fixes of bugs 885 and 1363.

**How it shows.** A volume of run 2 gives errors in both folders, or is absent from one while the other gives errors. The follower raises there, and gives nothing of run 3. It should give all the rest first.

**Cause.** It passes only what is `lost`, since any other error of a cluster may be an outage. An error does not say whether a folder or the cluster gave it.

**Not tried.** To pass every error of an archived run would bring back bug 1363, in which sound runs were skipped. A cure needs a kind of error for folders, in all readers.

**Test.** `test_a_follower_passes_a_run_whose_pages_give_errors` is expected to fail.
