# A complete record is spliced from two passes of the clock

Status: fixed

**Found by** a model that wrote none of the code, testing links.

**How it showed.** A record was incomplete because of another module. A readout host then rebooted with its clock, and its board's, 1.5 s before that window. A wider record was complete, with the first pass in its middle and the second around it.

**Cause.** Only complete records count as recorded times (`RecordStage::log`), so the new rings report no repeat. But the leader still shares the pieces of the incomplete one. It stops only when `Kept::reuses` changes, which is 0 for both rings. See also [500](500-step-before-first-keep.md).

**Fix.** New rings are told of all that their node has delivered or passed, and not only of complete records. See [Passes of a clock](../passes-of-a-clock.md).

**Test.** `test_a_complete_record_has_one_source.py::test_no_complete_record_is_spliced_from_before_and_after_a_reboot`, and `TwoPasses.AreNotSplicedByWayOfAnIncompleteRecord`. The simulator's samples now tell their pass, and every trial checks them.

**Cost.** See that page.
