# An abandoned history comes back if a lost disk took its bookmark along

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** As [321](321-abandoned-history-comes-back.md) with the node reinstated, but one of the two emptied folders lost its bookmark too. A leader started on the abandoned history with no `log_end_unknown`, and `list` gave the abandoned run, 3 times of 3.

**Cause.** In `trigger/standby/bookmarks.cpp` a fitting bookmark outdated a foreign one unless it was outnumbered. At one against one, the stale bookmark outdated the true one.

**Fix.** The witnesses must be more than the bookmarks that object. Only a bookmark that could itself outdate the foreign one counts as a witness: not one from the past that both histories share, nor one of a node that the foreign bookmark has retired. That second part comes from reading, and has no test of its own.

**Test.** The third case of `test_restores.py`.

**Cost.** By reasoning, a tie now raises `log_end_unknown` also where the folders are the true ones, since the two cases look alike.
