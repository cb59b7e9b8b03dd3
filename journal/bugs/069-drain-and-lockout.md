# In C++, `drain()` starved, and `submit()` returned true in a lockout

Status: fixed

**Found by** a model that wrote none of the code, following up leads.

**How it showed.** `drain()` never returned while another thread submitted. With wrong credentials `submit()` returned true 1,000 times.

**Cause.** `drain()` waited for a moment with no open decision at all. `submit()` returned only whether there was room.

**Fix.** Decisions are counted as they are submitted, and `drain()` waits until the oldest open one is later than its call. `submit()` is false in a lockout. Python drains only as a `with` block ends, and must then wait for all.

**Test.** `SubmitClient.DrainWaitsForNoDecisionThatCameAfterIt` and `SubmitClient.NoCallWaitsForNodesThatRefuseIt`.

**Cost.** Reasoned: at most 16 bytes for each open decision, in the client.
