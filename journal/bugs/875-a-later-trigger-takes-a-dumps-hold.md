# A later trigger takes an accepted dump's hold

Status: fixed

**Found by** a model that wrote none of the code, which tested dumps.

**How it showed.** With `buffer_s` 10 and `hold_s` 8, a trigger of 7 s was accepted during a dump. An outage of 13 s of the readout process then left gaps in the dump.

**Cause.** A dump gets only the hold that the leader's claims leave, and admission sets none aside for it.

**Fix.** Each hold area has room for `hold_s` twice, once for triggers and once for dumps. [The dumps' own hold](../the-dumps-own-hold.md) has the other options.

**Test.** `test_a_later_trigger_leaves_a_dump_its_hold` and `DumpHold.IsNotTakenByTriggers`. `DumpHold.TakesNothingFromTriggersInAnyOutage` guards the other direction.

**Cost.** `hold_s` more of shared memory for each link, and outside sources must be built again.
