# A manifest that stays unreadable in one folder stops `pluck archive`

Status: fixed

**Found by** the model that fixed bug 840, whose fix caused it. No release had it.

**How it showed.** With a bad block in one folder's manifest, `pluck archive --run R A B` failed with the system's error each time, although the other folder had the whole volume.

**Cause.** A read error had ceased to count as a loss, and `plan_archived_volumes` passed over only losses.

**Fix.** It goes on, and gives the error only if no folder has a sound manifest of that volume.

**Test.** `test_a_manifest_with_a_bad_block_is_mended_from_the_other_folder` in `tests/cluster/test_unreadable_archives.py`.

**Cost.** None.
