# A manifest that is made again forgets the triggers that a salvage has cost

Status: fixed

**Found by** a model that wrote none of the code, trying to break the fix of [1263](1263-a-manifest-that-both-folders-lack-is-not-made-again.md).

**How it showed.** A run was ended by a salvage and archived, and its manifests were deleted. The first had listed all triggers from 4 on under `lost`. The one that `pluck archive` made listed none, though it still had `is_cut_short`.

**Cause.** A volume is refused if its index lists a loss, but no index lists these triggers. Only the first writer of a manifest added them.

**Fix.** Both add them, with `list_lost_end`.

**Test.** `test_of_a_run_that_a_salvage_has_ended`.
