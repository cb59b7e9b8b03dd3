# The copies that replaced a silent node's stay when it is back

Status: open

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** One of three storage nodes was paused for 45 s with the disks 60% full. The others went to 84%, and half of the next decisions were refused.

**Cause.** Repair copies all of a silent node's packs, and never deletes a copy too many.

**Fix.** Not tried yet. A deletion would need fresh evidence of two sound copies elsewhere, and a rule by which no two nodes delete at once.

**Test.** `test_an_outage_of_a_storage_node_takes_no_room_for_good` in `test_one_fault_stops_no_work.py` is expected to fail.
