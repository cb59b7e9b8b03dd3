# Clients dial a cluster that is down without rest

Status: fixed

**Found by** a model that wrote none of the code, trying release 972fa891 as a crew would.

**How it showed.** Each client dialled about 50 times a second for as long as the cluster was down.

**Cause.** The pause grew only with the number of nodes that a process dials.

**Fix.** A client that has no connection at all pauses for a tenth of the time beyond 2 s, and for 1 s at most. Nodes, and clients that still reach some node, dial as before, since they may be waiting for a takeover.

**Test.** `SocketWorldTest.AClientThatIsTurnedAwayForLongDialsLessOften`.
