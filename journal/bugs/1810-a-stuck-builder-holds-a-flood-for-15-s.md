# A builder that finishes nothing holds a flood of wide triggers for 15 s

Status: fixed

**Found by** a model that wrote none of the code, by reading and then in the simulator. No release had it.

**How it showed.** 500 small triggers a second read all of 40 modules, and one builder stopped reporting its jobs. Triggers waited 15.1 s, and 2,980 of 4,500 were `busy`. At 50 a second they waited 1.4 s, and none was.

**Cause.** A [flood](../hard-traffic.md#triggers-on-all-modules) is bulk work, and a builder with only bulk jobs gets the time that large triggers need.

**Fix.** A job that is made during a flood gives its first builder 1.25 s. Its later builders get 15 s, since it may be a large trigger's. The same load now waits 1.4 s, and none is refused.

**Test.** `Scenario.ABuilderThatFinishesNothingHoldsUpAFloodNoLongerThanOtherSmallTriggers`.
