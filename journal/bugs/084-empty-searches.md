# Searches came back empty, or succeeded, against the manual

Status: fixed

**Found by** a model that wrote none of the code, testing the clients, and by another following up leads.

**How it showed.** Equal time bounds found nothing. `get 1 2 --type beam` exited 0 though record 2 did not exist. A Python `Query` with a generator was empty at its second use.

**Cause.** An empty range overlaps nothing. `get` skipped its check of the numbers whenever there was a filter. `Query` kept the iterator.

**Fix.** Each bound is tested by itself. `get` looks for the numbers that it did not print, without the filter. `Query` makes a tuple of an iterator, up to the limit on lists.

**Test.** The last three of `test_client_edges.py`.

**Cost.** Reasoned: `get` with numbers and a filter reads their pages twice.
