# A log page that returns after its loss was accepted is deleted

Status: open

**Found by** the model that fixed [810](810-a-disk-that-returns-after-its-loss-was-accepted.md).

**How it shows.** All three copies of a page are lost, and its run is freed with `pluck archive --accept-losses`. When a disk with the page comes back, its packs are kept, but the page is deleted. Its records stay lost.

**Cause.** The log is freed up to one page number, and readers look for earlier pages only in the archive.

**The fix to try.** List the pages that were given up in the orders, spare them as packs are spared, and let a supplement read them from the nodes. No attempt has been made.

**Test.** `test_a_page_that_returns_after_its_loss_was_accepted_gives_its_record_back` is expected to fail.
