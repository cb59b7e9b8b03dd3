# Beyond its credit, a client's invalid decision is answered `busy`

Status: fixed

**Found by** a model that wrote none of the code, reading the journal's known issues.

**How it showed.** In a flood of 300,000 decisions, some that named a module which does not exist were refused as `busy`. That invites a retry which can never succeed, and `submit` may exit with 0.

**Cause.** Beyond the credit a client sends only each decision's time and a hash of its key, and the leader cannot judge the rest.

**Fix.** A session's first credit has the run's settings, and so has the next after they change. The client sends in full what is invalid by them. It also tells the longest `after` among its traces, so the leader asks for those whose windows may end too far ahead. The leader still gives every verdict. Whether a decision is `too_large` is still not examined there, as the manual says.

**Test.** `test_invalid_beyond_the_credit.py`.

**Cost.** Reasoned: the client checks the selector of each decision beyond its credit. The leader passes once more over each list of modules or hits, since the check is now apart from the selection.
