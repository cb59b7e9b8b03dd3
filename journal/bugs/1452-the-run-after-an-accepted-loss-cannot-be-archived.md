# The run after an accepted loss cannot be archived

Status: fixed

**Found by** a model that wrote none of the code, replacing three of five disks.

**How it showed.** The pages of a roll were lost, and the earlier run was archived with `--accept-losses`. From then on the command failed for the next run: "it was freed while it was being read; repeat this".

**Cause.** Pages that are given up count as freed. The next run's first pages were among them, and a lost page below the log's start was taken to show that somebody else had archived the volume meanwhile.

**Fix.** While the log does not have the volume as archived, pages that were given up show no such thing. They are listed as lost, so that run needs `--accept-losses` too.

**Cost.** None known.

**Test.** `test_a_run_is_archived_though_its_first_pages_were_given_up_with_the_run_before`. The finder's script now archives all 14 runs.
