# One porter bounds decisions with many hits

Status: open

**Found by** a model that wrote none of the code, following a lead of the porters' author.

**How it shows.** A connection stays with its porter, which decodes all its decisions on one core. 972fa891 used up to eight workers. Clients that join one by one while they send little all get the first porter,
and so do all clients if `ulimit -n` is below 512. With 400 hits a decision, a porter took about 10 µs for each, so it manages about 100 kHz. The excess is `busy` ([1470](1470-a-full-porter-hides-an-overload.md)), and nothing is lost.

**To repeat it.** Lower the leader's limit on open files to 400, and have three clients offer 200 kHz with 400 hits each. The one porter is then the busiest thread.
In single runs on five busy cores 972fa891 saved no more than that, so what this costs on a large and idle machine is not known.

**A fix** would move a connection to another porter when the loads change, or give the first four clients a porter each. Neither was tried.
