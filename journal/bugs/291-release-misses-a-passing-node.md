# Release deletes samples that a retired node handed over during its last look

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of starts, restores and retiring.

**How it showed.** A pack was left only on a retired node that was off. During the last look of `release --accept-losses`
that node was started, handed the pack over, and was switched off again. The run verified. The release then exited with 0,
with two copies that lack those samples. If the node stays on, it is refused. It takes a look that lasts longer than the
visit.

**Cause.** `signs_of_returns` (`export/release.cpp:263`) compares only the two ends of a look. The node is absent at both,
and a blob that arrives by repair is not counted in `found_blobs_total`.

**Fix.** `found_blobs_total` also counts the blobs that a retired node hands over. Counting all repair would refuse a release for as long as a lost disk is refilled.

**Test.** `test_release_keeps_what_a_passing_node_hands_over.py`.

**Cost.** `release --accept-losses` may be refused while a retired node is still handing over.
