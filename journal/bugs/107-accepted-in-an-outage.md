# The soak excused a loss to a trigger that was told `accepted` during its node's outage

Status: fixed

**Found by** a model that wrote none of the code, checking the soak against the manual.

**How it showed.** A build that said `accepted` without the readout node's word passed the soak.

**Cause.** The excuse `_not_claimed` was older than the promise that `accepted` awaits the node. And nothing checked that wait itself.

**Fix.** The excuse is gone: a readout process's outage excuses `overwritten` only for samples that had left the buffer at the first `accepted`.
The soak notes when a readout node was surely silent. A trigger on it that is sent and `accepted` within that time breaks the new
promise `claimed`, unless `saved` follows within 250 ms. `readout_unreachable` is no longer excused for a decision that was sent after the node's return.

In one respect the rule is wider. A trigger that was accepted before an outage of more than the buffer may list `readout_unreachable`, as the
manual says of a readout machine. The old rule forbade that, but never met such an outage; see [110](110-soak-reads-and-outages.md).

**Test.** `test_checker.py`, on made-up histories. A build without `awaits_silent_node` in `Leader::announce_accepted` fails
`--power --only readout_host --rate 2000 --seconds 25 --seed 119017` 6,951 times. de7d81d itself was not built again.

**Cost.** None. Still unchecked: nothing bounds the wait for `accepted`, which is [112](112-numbered-but-not-accepted.md).

**Second review.** Another reader found `readout_unreachable` wider than the manual in two ways. An outage of 9.1 s counted as one of 10 s. Now it must
last 9.5 s, or down to 9 s if the probe lost that much. And a record could be saved at any time after the node's return. Now it has 5 s after the node's second to
be back, plus the probe's losses, or 5 s from the end of a fault that begins by then. The test is `test_a_node_is_given_up_only_in_an_outage_as_long_as_the_buffer`.

**Left.** A leader that goes on giving up a node for only those few seconds passes, since a client cannot tell that from a backlog.
After a power cut `link_gap` still passes for samples from before the cut, where the manual says `overwritten`.
