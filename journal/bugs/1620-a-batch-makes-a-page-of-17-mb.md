# 1620: a batch made a page of 17 MB

A page is sealed before an entry takes it past 4 MiB. Since triggers travel as rows, a whole batch is one such entry, and a batch was closed only by its rows and windows. A decision may have 2 MiB of hits.

The inbox's budget was the only other bound, and it grows with the number of clients. In the simulator, 256 clients of which 40 sent 65,536 hits each made a page of 17.3 MB. No check failed. By that budget a page stays below the 32 MiB of a blob, but nothing meant it to.

A batch now also closes at 1 MiB of decisions. `Batches.DecisionsWithManyHitsMakeNoOversizedPage` tests it. Shorter forms, with 8 and 12 large decisions, passed without the fix, as its mutation showed.

A model that wrote none of the code found this by reading.
