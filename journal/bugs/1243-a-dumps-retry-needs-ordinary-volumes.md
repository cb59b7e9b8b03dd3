# A dump's retry needs its run's ordinary volumes

Status: open

**Found by** a model that wrote none of the code, checking its record of what clients heard.

**How it showed.** With a run's ordinary volumes on tape, the retry of a dump ended in `unknown`, though both folders had the dump's own volume.

**Cause.** The leader seeks the page that accepted the dump, which only an ordinary volume has.

**Fix.** Not tried.

**Test.** `test_a_dumps_retry_needs_only_its_own_volume` is expected to fail.
