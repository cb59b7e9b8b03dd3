# After a timeout a record is `saved` within one rack

Status: open

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** The data hosts' storage nodes in two of three racks were frozen for 4 s. Records were `saved` meanwhile, and were lost with the third rack.

**Likely cause,** by reading. After 1.5 s without a copy in a second rack, the builder takes two hosts of its own. The client's `saved` does not differ from any other.

**Test.** `test_a_saved_record_reads_or_its_loss_is_told.py::test_a_record_that_is_saved_in_a_stall_of_other_racks_reads_without_its_own` is expected to fail.
