# After a roll, overlapping windows were stored again and again

Status: fixed

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** Triggers were sent ahead of their windows, and the run was rolled. 147 MB were fetched for 20 MB of samples, nearly every trigger got a job of its own, and at 20 kHz there were 7 s of `busy`. With little room 18,000 accepted triggers were never saved, so the run could not stop.

**Cause.** The two runs' triggers ripen in turn. The planner had one map of fetched ranges and one open job for all runs, so each change of run wrote over the map and sealed the job. Admission counted the windows of all runs as one union, though each run stores its own.

**Fix.** Triggers that may share form a cohort: one run, under the same exclusions. Each cohort has a lane in the planner, with its own map and open jobs, and admission sets room aside for each. The same mistake was in three more places. Triggers that want only some links after a takeover now have lanes too. A change of exclusions had every accepted window fetched afresh, and now only begins a cohort. Overtaking a job stores its samples again, so it is done only while the disks have room to spare.

**Test.** `test_stored_once.py` (two runs, and exclusions), and the simulator's `tight_room_test.cpp`.

**Cost.** Reasoned: a lane is looked up for each slice, which is one comparison while there is one lane. A lane's map grows only as it is used. A trigger that was accepted before an `include` may list `excluded` for samples that an earlier trigger had asked for while the link was out.
