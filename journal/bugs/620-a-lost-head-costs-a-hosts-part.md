# A lost last manifest costs a host's whole part of a dump

Status: fixed

**Found by** a model that wrote none of the code, which damaged both its copies. `--accept-losses` then deleted whole packs.

**Cause.** The record named only that manifest, and only it named the others.

**Fix.** It has [a twin on a third disk](../when-a-dumps-gap-is-final.md#the-head).

**Test.** `DumpTest.AHostsPartIsLostOnlyWithItsHeadAndTheTwin` and `test_a_lost_head_costs_no_sample_even_when_the_loss_is_accepted`.
