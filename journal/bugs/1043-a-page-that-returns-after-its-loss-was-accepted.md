# A log page that returns after its loss was accepted is deleted

Status: fixed

**Found by** the model that fixed [810](810-a-disk-that-returns-after-its-loss-was-accepted.md).

**How it shows.** All three copies of a page are lost, and its run is freed with `pluck archive --accept-losses`. When a disk with the page comes back, its packs are kept, but the page is deleted. Its records stay lost.

**Cause.** The log is freed up to one page number, and readers look for earlier pages only in the archive.

**Fix.** The command tells the leader which pages it gives up, and the log lists them until a report names them as verified. No order frees a listed page, and readers ask the storage nodes for it.
So its records can be read as soon as the disk is back, and repeating the command puts it into a supplement.

**Test.** `test_a_page_that_returns_after_its_loss_was_accepted_gives_its_record_back`, and `APageThatWasGivenUpIsSparedUntilItIsVerified`.

**Cost.** A list of up to 64 ranges in each page. Beyond that it also spares archived pages between lost ones. A reader that meets such a page needs every storage node's answer again.
A page that returns without packs raises no alarm. For losses that an earlier release accepted, see [1241](1241-a-loss-that-an-earlier-release-accepted.md).
