# One link's wild timestamp silences its readout node

Status: fixed

**Found by** a model that wrote none of the code, testing links.

**How it showed.** Bit 55 stuck in one board's timestamps. Records and an accepted dump then lacked the samples of a sound link of the same node. A clock that was an hour ahead cost that link nothing.

**Cause.** The node reports the link's offset in each answer. `is_sensible` in `keeper.cpp` drops every answer with an offset of over 140 years, so the node counts as silent and is given up.

**Fix.** The leader clamps a link's times, and keeps the answer.

**Test.** `Scenario.ALinkWhoseClockIsOffByCenturiesCostsTheOthersOfItsNodeNothing` forces it. `test_a_readout_node_that_has_the_samples_is_waited_for.py::test_a_stuck_bit_in_one_links_timestamps_costs_the_other_link_nothing` now has a dump too, and so failed before.
First versions of both looked only at ordinary records, and passed without the fix: builders still fetch from a node that the leader has given up.

**Cost.** None.
