# One porter bounds decisions with many hits

Status: fixed

**Found by** a model that wrote none of the code, following a lead of the porters' author.

**How it shows.** A connection stays with its porter, which decodes all its decisions on one core. 972fa891 used up to eight workers. Clients that join one by one while they send little all get the first porter,
and so do all clients if `ulimit -n` is below 512. With 400 hits a decision, a porter took about 10 µs for each, so it manages about 100 kHz. The excess is `busy` ([1470](1470-a-full-porter-hides-an-overload.md)), and nothing is lost.

**To repeat it.** Lower the leader's limit on open files to 400, and have three clients offer 200 kHz with 400 hits each. The one porter is then the busiest thread.
In single runs on five busy cores 972fa891 saved no more than that, so what this costs on a large and idle machine is not known.

**Fix.** When one porter is busy and another is not, or a further one may start, a connection moves there with what it has queued: see [the scribe and the porters](../the-scribe-and-the-porters.md#moving-a-client).
One client still has one porter, and a limit of under 512 open files still allows only one. So the steps above, which use that limit, give what they gave. The gain with many hits was not measured.

**Tests.** `BusyThreads.ClientsMoveBetweenPortersWithNoAnswerLostAndNoDecisionOvertaken`, and `Receptions.SessionsKeepTheirOrderBothWaysWhileTheyMoveBetweenRealThreads`.
