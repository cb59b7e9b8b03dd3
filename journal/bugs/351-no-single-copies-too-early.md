# `status` shows no single copies while a retired node has the only other copy of some pages

Status: fixed

**Found by** a model that wrote none of the code, testing storage and the operator's tools.

**How it showed.** A storage node came back from a short cut, and another was retired within 3 s. `status` showed no single copies, and the retired node was taken away. One lost disk then cost 20 to 30 saved
records, in 8 runs of 8.

**Cause.** A partner has twelve answered rounds to show a new blob, and for a node that was away they begin at its return. The retirement left each page with just that partner, which was still excused.

**Fix.** When a page loses a partner, any other that has yet to show it counts as lacking it.

**Test.** `test_a_retirement_counts_pages_without_their_third_copy.py`.

**Cost.** Reasoned: a page that is on its way at a retirement may be sent twice.
