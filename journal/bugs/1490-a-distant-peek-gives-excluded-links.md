# A distant client's peek gives excluded links as complete

Status: fixed

**Found by** a model that wrote none of the code, by reading, and shown in the simulator.

**How it showed.** A link had been excluded for 2 s. A new client whose messages took 0.6 s got its samples, in a complete peek.

**Cause.** A peek waited 0.5 s for a host's note, counted from its start, so connecting could use that up. A node reads its note on another thread, so the samples came just before it.

**Fix.** The 0.5 s begin again with the first answer to a peek. The wait keeps a limit, since samples must not depend on a disk. So a client that gets no note at all in that time still goes without the exclusions, and the manual now says so.

**Test.** `Peeking.ADistantClientAwaitsTheExclusions`, with a mutation. The checker of random seeds does not require that excluded links are withheld, so it could not see this.
