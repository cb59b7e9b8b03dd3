# Each new leader stores links with short gaps again beside an excluded one

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [56](056-takeover-overfills-the-room.md), which misses it.

**How it showed.** A module's links each lost 2 ms in every 100, and one of them was excluded. A record waited for another module. Each takeover stored the first module again, 5.4 MB, and after five the record did not fit the quota and was not saved. With no link excluded a takeover stored 33 kB. No builder restarted.

**Cause.** `LeftPacks::take_from` (`trigger/planning/left_packs.cpp`) asks for the union of what a module's links lack, on every link that lacks anything. An excluded link lacks all, and gaps are never taken over.

**Fix.** If all that a link still lacks is listed as `link_gap` beside the left packs, the task takes those gaps over and does not ask for the link. Triggers of one leader already share such gaps, and the same guards hold as for the samples. Samples come first: a gap counts only where no left pack has any.

Reasoned: a link that also lacks samples for another reason is still asked for all that the module's links lack.

**Test.** `test_takeovers_store_links_with_gaps_once.py`.

**Cost.** None.
