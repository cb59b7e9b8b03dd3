# Answers wait for as long as faults go on

Status: open

**Found by** a model that wrote none of the code, with random faults.

**How it shows.** 27 hosts took 20 kHz from two clients, with `buffer_s = 4`, on four cores of a very busy machine. Up to three faults overlapped, each of at most 12 s, and the leader changed about every 10 s. 264,000 of 2.3 million triggers heard `saved` over a minute late, and some after 298 s. Nearly all of those answers came around the end of the faults. A follower was up to 247,000 records ahead of the clients, so most of those records had long been saved. A second run had waits of 198 s. Nothing was lost, and no answer was wrong.

**Likely cause,** from reading the code. A retry whose key the leader has forgotten is sought in the log, as in [660](660-refusals-outlast-a-takeover.md). One search is for up to 65,536 decisions, answers none before it has ended, and is lost at a takeover. So once a search takes longer than a leader lasts, the backlog only grows. Paced retries come up to 4 s later, which may add to it. No earlier build was tried.

**A fix** could begin each leader with short searches, and let them grow.
