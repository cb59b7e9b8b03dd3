# A late record could not be read without later volumes

Status: fixed

**Found by** a load and checker that a model which wrote none of the code had made, run on the fix of [910](910-a-silent-readout-node-is-given-up.md).

**How it showed.** With some later volumes on tape, `list` and `get` said that the archive had no good copy of records whose own volume was there.

**Cause.** That fix lets a volume close before an earlier one. Readers looked for a page only near the volume that begins before it, and took the newest volume's last page for the last of all.

**Fix.** Where the volume that should have a page is missing, all earlier ones are asked. If the newest volume's last page lists an earlier one as unclosed, the reader goes on from the furthest end.
Retries still have a like bug: [1003](1003-a-retry-misses-a-late-record.md).

**Test.** `test_runs_and_the_archive_go_on_while_a_trigger_waits` now deletes the last volume, and failed before.

**Cost.** A reader that meets a missing volume reads all of that run's manifests once.
