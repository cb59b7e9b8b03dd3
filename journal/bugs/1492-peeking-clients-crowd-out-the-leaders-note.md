# Peeking clients crowd out the leader's note

Status: fixed

**Found by** a model that wrote none of the code, by reading. It was shown only in a unit test.

**Cause.** A node kept eight open questions about its host's note, and dropped the rest. That was made for three trigger nodes. Now every peeking client asks five times a second, and every 50 ms while it has no answer.
Eight at one moment, or one beside a slow disk, made the node drop the leader's offer, which then came a second later or went to the host's next node.

**Fix.** A node keeps 256 questions, and has room for eight offers beyond them.

**Test.** `NoteKeeperTest.PeekingClientsCrowdOutNeitherEachOtherNorTheLeader`.
