# A later trigger takes an accepted dump's hold

Status: open

**Found by** a model that wrote none of the code, which tested dumps.

**How it showed.** With `buffer_s` 10 and `hold_s` 8, a trigger of 7 s was accepted during a dump. An outage of 13 s of the readout process then left gaps in the dump.

**Cause.** A dump gets only the hold that the leader's claims leave, and admission sets none aside for it.

**Fix.** None was tried. Both kinds are promised the whole hold area. Giving it to the dump would refuse every ordinary trigger meanwhile, and halving it weakens both promises. Dumps need a hold area of their own.

**Test.** `test_a_later_trigger_leaves_a_dump_its_hold`, which is expected to fail.
