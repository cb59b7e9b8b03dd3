# A long window over many left packs holds up every trigger after a takeover

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [56](056-takeover-overfills-the-room.md), which caused it.

**How it showed.** Room was short, and a window of 8 s on all modules had some 2,500 packs of small triggers inside it. The leader was killed. Other small triggers then waited 2.7 to 4.0 s with 4,000 modules, 3.7 s with 2,000, 1.7 s with 1,000 and 0.3 s with 150. With more room, and at e1a426f, they waited under 0.4 s. Nothing was lost. The machine's load average was over 100.

**Cause.** By reading, not by a profile: a job has many modules and takes up to 1,024 left packs, and `Planner::list_packs` (`trigger/planning/planner.cpp`) lists all of a job's packs for each module's window. So the leader's work is modules times packs.

**Fix.** A task keeps which of its left packs each module needs, and a window lists only those. In the test the largest page went from 1.3 MB to 0.14 MB. To leave small packs out was rejected, since their samples would take room again.

**Test.** `test_left_packs_hold_up_no_other_trigger.py`, which now also limits the size of the pages, and `PlannerTest.ALongWindowListsOnlyTheLeftPacksThatItsModuleNeeds`.

**Cost.** None.
