# Two builders store every further copy twice

Status: fixed

**Found by** a model that wrote none of the code, looking for tests that fail now and then.

**How it showed.** The test of [341](341-doubts-in-a-stall-overfill-the-room.md) stored 21.9 MB for windows of 6.4 MB. The samples were planned twice after a doubt, and both stalled builders did every job. With a quota of 40 MiB it stored 31.6 MB.
All triggers were saved: no run filled its quota, so that harm is reasoned.

**Cause.** `DiskRoom::is_short` added a second builder's attempt to the copies that overtaking and doubts may plan. It doubles each of them.

**Fix.** It multiplies.

**Test.** `test_overlapping_windows_fit_although_nothing_is_stored_between_the_restarts`, with one builder. Its old bound left out the padding that admission sets aside, so two builders that each
stored the union once exceeded it by 1%. It now counts the packs. Three attempts to force both builders to do every job failed.

**Cost.** Room counts as short below six times the need instead of four, so on nearly full disks small triggers wait for shared samples sooner.
