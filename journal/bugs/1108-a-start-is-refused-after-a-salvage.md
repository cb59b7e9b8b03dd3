# The first start after a salvage on two nodes can be refused

Status: fixed

**Found by** a run of the project's own tests.

**How it showed.** Once, under load, `run start` asked for a third storage node that was already back. A second start succeeds.

**Cause.** A run's number must be reserved by a page on three nodes (T10). The leader refused by what earlier pages had reached, which says nothing of the present. An idle log writes no page when a node comes back with its folder,
and the one for an emptied node can come before that takes pages.

**Fix.** A start or a roll without a reserved number waits up to 2 s. Meanwhile the leader writes a page four times a second, if three nodes take pages. The next command ends the wait, so that commands keep their order.
An earlier attempt wrote one more page when a node came back, which did not close the race.

**Cost.** The refusal comes 2 s later if the node is really out.

**Test.** The scenario `TheFirstStartAfterTheThirdNodeIsBackGetsItsNumber`. `test_one_forgotten_folder_does_not_delete_the_restored_run` no longer repeats its start.
