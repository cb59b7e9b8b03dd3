# A restart forgot damage that had been found

Status: fixed

**Found by** a model that wrote none of the code, following up leads from other testers.

**How it showed.** The scrub found a damaged pack while the partner was down. After a restart the node listed it as good again, the
count was 0, and replacing the partner's disk lost the pack.

**Cause.** A start trusts a segment's footer, and what the node had given up was known only in memory.

**Fix.** As soon as a segment with a footer loses a copy, the node appends an empty block. The footer then no longer ends the
file, so the next start scans it, and writes a footer of what is good. Earlier versions read such a file in the same way. The block may
use the log's reserve, and a failed append is tried again at each listing.

A disk that takes no write at all cannot keep the mark. If its node restarts, the damage is unknown until the scrub finds it again.

**Test.** `test_damage_that_a_node_has_found_is_still_known_after_a_restart`, and
`TrueCopies.DamageThatWasFoundIsStillKnownAfterARestart`.

**Cost.** Reasoned: 4 KiB for each damaged segment, and one scan of it at the next start.
