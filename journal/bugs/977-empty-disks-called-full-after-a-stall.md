# Empty disks are called full after a short stall

Status: fixed

**Found by** a model that wrote none of the code, recording clients' requests under faults.

**How it showed.** With `[archive]`, all storage nodes were frozen for 1.4 s, 15 times. In two tries 19 and 110 decisions were refused with "storage is full", with 57 GiB free.

**Cause.** In the stall `StorageView` cached an assured room of 0. `on_any_message` made a node usable before `on_state` looked whether it was, so the cache stayed until the next round, up to 100 ms later.

**Fix.** Whatever ends a node's long silence drops the cache.

**Test.** `Space.ComesBackWithTheNodesFirstAnswersAfterAStall` forces it. `test_empty_disks_are_not_called_full_after_a_stall` showed it only now and then.

**Cost.** One more sum over the nodes for each that returns.
