# A relieved host is disconnected for waiting its turn

Status: fixed

**Found by** a model that wrote none of the code, reading the [wide window](../the-wide-window.md). It showed it in the model of `fetcher_test.cpp`, and not on real machines. No release had it.

**How it showed.** Three relieved hosts that each answer every 150 ms, with 2 MB/s each, were disconnected after 0.7 s. So was one healthy host behind a backlog of 0.9 s at the builder's own port. 972fa891 disconnected none.
Their parts were deferred and came again as bulk retries. Nothing is given up that way, since that needs a missing Echo too.

**Cause.** A small trigger's request is overdue 500 ms after it began to wait for its source alone, and that was taken to be whenever the source owed half of the cap. With the wide window a relieved host nearly always does.
So the wait for the other hosts' turns, and for room in the window, counted against it.

**Fix.** The time of a part that is taken over counts from when it is asked for, as at 972fa891. `Batches` still defers a part that holds the others up.

**Tests.** `Fetcher.RelievedHostsAreNotDisconnectedForWaitingTheirTurns` and `Fetcher.NorForABacklogAtTheBuildersOwnPort`.
