# A late dump's manifest has the next run's configuration

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of 890.

**How it showed.** After `apply`, and a roll before the dump was saved, its manifest had the new file's text. The run's logged settings were right.

**Cause.** The text is read from the first page of the dump's volume, which lies in the next run.

**Fix.** The text is read from a page of the volume's own run. If none can be found, the manifest has null.

**Test.** `test_a_dump_that_is_saved_after_a_roll_has_its_own_runs_configuration`.

**Cost.** One more search of the log for such a dump.
