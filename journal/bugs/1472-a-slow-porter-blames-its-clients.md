# A slow porter blames its clients

Status: fixed

**Found by** seed 1536 of the simulator, before any release had it.

**How it showed.** A leader was 754 times as slow, and was often frozen for a moment. It refused two decisions as `busy` for `client backlog`, though fewer than 256 were open in all.

**Cause.** A porter makes one batch in a step, so a few dozen decisions can wait there for many steps of a thread that hardly runs. All that time counted as their client's backlog.
972fa891's porter passed everything on in one step. Refusing them saves nothing, since the least credit is for 256.

**Fix.** The wait at a porter counts only while it has at least 256 decisions.

**Test.** `Porters.AFewDecisionsAreNoBacklogHoweverSlowlyItRuns`, with a mutation.
