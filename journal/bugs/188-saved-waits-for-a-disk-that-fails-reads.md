# `saved` waits for one disk that fails its reads

Status: open

**Found by** a model that wrote none of the code, running simulator seeds beyond those of CI. It has not been tried on real processes.

**How it showed.** In 2 of 3,000 seeds one storage disk failed reads for 8 s, and nothing else was wrong. One trigger was `accepted` at once, and
heard `saved` only when the fault ended. One failure may cost 2 s. Nothing was lost.

**Cause.** Not traced. The record was committed in time, and the leader kept asking the failing node, and no other. That points to
`PackMender`, which came with the fix of [6](006-saved-on-lost-shared-packs.md), and whose patience is 60 s.

**Fix.** Not tried yet. Suggested: take a node that cannot check its copy for one that has none, and copy the pack from the other holder.

**Test.** None yet. Seeds 2602 and 4346 of `simulate` showed it, and any change to the roles moves it to other seeds, which may be among CI's.
