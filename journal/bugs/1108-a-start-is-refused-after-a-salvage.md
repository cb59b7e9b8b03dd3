# The first start after a salvage on two nodes can be refused

Status: open

**Found by** a run of the project's own tests.

**How it showed.** Once, under load, `run start` asked for a third storage node that was already back. A second start succeeds.

**Cause.** By reading: an emptied node can answer the leader before it takes pages, and an idle log writes no other page until a start is refused.

**Fix.** Writing one more page did not close the race.

**Test.** None forces it. `test_one_forgotten_folder_does_not_delete_the_restored_run` repeats a start that is refused in just these words.
