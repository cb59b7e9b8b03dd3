# A flood of wide triggers outlasts its triggers

Status: fixed

**Found by** a model that wrote none of the code, by reading and then in the simulator. No release had it.

**How it showed.** A burst of triggers on 39 modules came while the fortieth was overloaded. For as long as that overload lasted, even a few such triggers were `busy`.

**Cause.** A [flood](../hard-traffic.md#triggers-on-all-modules) did not end while any bulk class was full, whoever had filled it.

**Fix.** The triggers that are refused count towards the flood like those that are taken, and nothing else keeps it going.

**Test.** `Scenario.AFloodThatIsOverMakesNoTriggerBusyForAnotherModulesBacklog`.
