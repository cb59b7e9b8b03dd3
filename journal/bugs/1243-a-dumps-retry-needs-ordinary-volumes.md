# A dump's retry needs its run's ordinary volumes

Status: open

**Found by** a model that wrote none of the code, checking its record of what clients heard.

**How it showed.** With a run's ordinary volumes on tape, the retry of a dump ended in `unknown`, though both folders had the dump's own volume.

**Cause.** The leader seeks the page that accepted the dump, which only an ordinary volume has.

**Fix.** Nothing was built. The dump's own pages repeat its decision, but the catalog's times and the way down to those pages both lie in ordinary volumes.
So the leader would need a second search, through the manifests of every run's dumps.

**Test.** `test_a_dumps_retry_needs_only_its_own_volume` is expected to fail.
