# One huge trigger holds up all of a flood of wide triggers

Status: fixed

**Found by** a model that wrote none of the code, by reading and then in the simulator. No release had it.

**How it showed.** A detector was read whole 500 times a second, well within its capacity. After one huge trigger, none of the small ones got past it.

**Cause.** They were bulk as a [flood](../hard-traffic.md#triggers-on-all-modules), and a huge trigger fills that class by itself.

**Fix.** The rule for hot modules now covers a flood too: it is not bulk while a huge trigger is unsaved and the normal class keeps up.

**Test.** `Scenario.AHugeTriggerHoldsUpNoFloodOfTriggersOnAllModules`.
