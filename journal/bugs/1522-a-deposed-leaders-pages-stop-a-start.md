# A deposed leader's pages stop the next start

Status: open

**Found by** the simulator's seed 6024, and traced by a model that wrote none of the code.

**How it shows.** etcd is replaced twice within some milliseconds, and no node then leads: "the end of the log is unknown: storage-0 has pages that the history of the newest one has left out", and the same of another node.
No disk has failed, so the checker is right to expect a leader (T9).

**Cause.** The old leader has not noticed the new etcd cluster, and goes on writing pages after its successor has surveyed the storage nodes. The successor's era leaves those pages out.
If etcd is lost again before two of their holders have heard of that era, `has_pages_left_out` takes both for folders of another history.

**To repeat it** in the simulator, take six storage nodes and a decision every 5 ms. Cut the leader from etcd for 1 s, and call `replace_etcd(10ms)`. As soon as a page of a later epoch is committed, call `replace_etcd(3ms)`.

| Trial | Seeds with no leader |
|---|---|
| As above | 7 of 12 |
| With the third copy sent after the first two, as in 972fa891 | 7 of 12 |
| Either way, with the second loss 30 ms later | 0 of 12 |

So the early third copy did not cause it. Nor did the quick takeover, since no process ends. The rule is unchanged since 972fa891. Real etcd nodes cannot be founded anew so quickly, but by reading a power cut in the same moment would do.

**The way out** is `pluck salvage --from NODE`, with a holder of the newest page. A plain salvage is refused. In four trials the log went on from the page after the last committed one, and one or two open decisions ended in `unknown`.

**Not tried.** A storage node that has answered a survey could refuse later pages of that epoch until it has new orders. To drop the rule instead would let two folders of an abandoned history pass for sound.

**Test.** None.
