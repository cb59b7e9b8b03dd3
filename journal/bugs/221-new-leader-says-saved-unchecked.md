# A new leader said `saved` of a record that its predecessor had withheld

Status: fixed

**Found by** a model that fixed bugs in storage, from a remainder of [6](006-saved-on-lost-shared-packs.md).

**How it showed.** Both nodes with a record's pack died while the record awaited its commit. The leader rightly withheld `saved`. It was killed, and the
next one answered the client's retry with `saved` and complete, with no copy in reach. `run stop` returned too.

**Cause.** Only the leader's memory knew which committed records had yet to pass the `SavedGate`. The next leader took every record in the log for saved.

**Fix.** Each page lists the earlier pages that may have such a record, and standbys keep those and the head, undecoded. A new leader puts their records
through its own gate before it hears a client, unless no storage node has come into doubt since their windows. `unsaved_from` could have bounded them with no new
field, but one trigger that waits holds that back for a whole buffer, and standbys would keep every record since.

**Test.** `test_a_record_that_one_leader_withheld_is_withheld_by_the_next_ones` in `tests/cluster/test_copies_after_a_takeover.py`.

**Cost.** Reasoned: a few bytes in each page's header, in format version 3, and one look into a map of a few pages for each record. After a takeover, the retry of a record in the last
few pages may wait for its packs although a client had heard `saved` before.
