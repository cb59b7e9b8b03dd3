# A dump's phase disagrees with its figures, and the check calls its drain a fault

Status: fixed

**Found by** a model that wrote none of the code, which saw `draining` with 66% written, and `writing` with 100%.

**Cause.** The phase came from the committed log, and the figures from the writers. `pluck check` counted all single copies alike.

**Fix.** The phase follows from the figures, which count an abandoned host's gaps as written. A dump's own single copies are a note, which still says to replace no disk.

**Test.** `AnOpenDump.*`.
