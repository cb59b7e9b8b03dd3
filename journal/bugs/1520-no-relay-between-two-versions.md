# A standby does not relay between two versions

Status: fixed

**Found by** the author of [the gate on versions](../the-gate-on-versions.md), by reading.

**How it shows.** After `pluck apply` has raised the format, the hosts restart one by one, so both standbys may speak 6 while the leader speaks 5. A client that is cut off from the leader then waits, although a standby could help.
So does a client of 972fa891 in a cluster of format 6.

**Cause.** The relay passes bytes unchanged, and so closed a connection whose version differed from the other's.

**Fix.** Of all that it passes, only `KnownConfiguration` differs between the two versions. It encodes that one anew, and a golden test fails if another gains a field.
To offer the leader no more than the client speaks would have helped only in the second case.

**Tests.** `Scenario.AClientIsRelayedWhateverItAndTheLeaderSpeak` and `Golden.WhatIsRelayedUnchangedIsTheSameInEverySpokenVersion`.
