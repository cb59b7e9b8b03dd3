# A burst can need more channels than are installed

Status: fixed

**Found by** a model that wrote none of the code, testing the self-trigger.

**How it showed.** `dump_clusters = 40` was accepted with 16 channels installed. No burst could ever have been dumped.

**Cause.** The limit was that of the whole plan.

**Fix.** It is that of `detector.installed`.

**Test.** `SelfTriggerTable.RefusesABurstThatTheInstalledModulesCannotGive`.

**Cost.** None. Exclusions are not counted.
