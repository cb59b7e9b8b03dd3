# A storage node of the last release takes a conditional deletion for a plain one

Status: fixed

**Found by** a model that wrote none of the code, reading the fix of bug 842. It was not shown on real processes.

**Cause.** Version 4 of the orders has what is freed, but not the page that a node must have first. The manual says to upgrade all hosts together, but the handshake allows a mix.

**Fix.** While deletions wait for a page, such a node is told of none.

**Test.** `OlderNodes.HearOfNoDeletionWhoseConditionTheyCannotSee`. It tests the rule, and not the leader's use of it.

**Cost.** An older node frees nothing while another is out, as in its own release.
