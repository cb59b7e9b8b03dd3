# Run numbers repeat when a cluster that was given up is restored

Status: fixed

**Found by** the simulator, in 4 of the 40 seeds of `Histories`, once new fields had changed its timing.

**How it showed.** A cluster had reached run 1002, and was given up by `salvage --empty`. An early backup of it was then restored, and its next run was 1002 again.

**Cause.** The witnesses remembered the heads that were given up, but not their runs.

**Fix.** A lineage also has the highest run of all that it has given up. A salvage skips past it, if any of those heads is of its own cluster. One number for all clusters may skip too many, which costs nothing.

**Test.** `tests/sim/scenarios/histories_test.cpp`, unchanged.
