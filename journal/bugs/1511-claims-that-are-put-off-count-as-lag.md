# Claims that are put off count as lag

Status: fixed

**Found by** a model that wrote none of the code, trying [the bound on claims](../the-cost-of-claims.md) together with [the refusal of late windows](../what-accepted-may-promise.md).

**How it showed.** In the simulator, the builders stalled under late traffic. Decisions near the buffer's end were `busy`, though their claims would have gone out at once, and the log had `large_backlog` for their modules.

**Cause.** `Keep::through` stays behind the first claim that is put off, for 250 to 750 ms. `ClaimLag` took that for the time which every claim needs.

**Fix.** The shard knows how far it had got when it made each Keep, and reports that to admission once the node has answered. Windows that are put off need no lag of their own: they have 2 s of ring left, which covers their delay and any lag at which they are still taken.

**What remains.** At version 5 the lag is measured by `Kept::through`, less 0.5 s, so the longer delay still shows there.

**Test.** `LaggingClaims.AreNotThoseThatArePutOff`
