# Empty disks are called full after a short stall

Status: open

**Found by** a model that wrote none of the code, recording clients' requests under faults.

**How it showed.** With `[archive]`, all storage nodes were frozen for 1.4 s, 15 times. In two tries 19 and 110 decisions were refused with "storage is full", with 57 GiB free.

**Likely cause.** In the stall `StorageView` caches an assured room of 0. `on_any_message` makes a node usable before `on_state` looks whether it was, so the cache stays until the next round, up to 100 ms later.

**Fix.** Not tried yet.

**Test.** `test_empty_disks_are_not_called_full_after_a_stall` in `test_an_archive_costs_no_triggers.py` is expected to fail. It is not strict, since a decision must come between the first answer and the next round, whose time cannot be set from outside.
