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
