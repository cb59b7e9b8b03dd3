# Each new leader stores links with short gaps again beside an excluded one

Status: open

**Found by** a model that wrote none of the code, trying the fix of [56](056-takeover-overfills-the-room.md), which misses it.

**How it showed.** A module's links each lost 2 ms in every 100, and one of them was excluded. A record waited for another module. Each takeover stored the first module again, 5.4 MB, and after five the record did not fit the quota and was not saved. With no link excluded a takeover stored 33 kB. No builder restarted.

**Cause.** `LeftPacks::take_from` (`trigger/planning/left_packs.cpp`) asks for the union of what a module's links lack, on every link that lacks anything. An excluded link lacks all, and gaps are never taken over.

**Fix.** Not tried. Suggested: take lasting gaps (`link_gap`) over with the samples, so that such links lack nothing.

**Test.** Expected to fail: `test_takeovers_store_links_with_gaps_once.py`.

**Cost.** None.
