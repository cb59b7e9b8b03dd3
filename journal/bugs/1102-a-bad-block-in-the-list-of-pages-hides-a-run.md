# A bad block in the list of pages hides a whole run

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With `EIO` in the block that has the last page's entry, `list --archive` gave none of 600 records.

**Cause.** The search for the newest readable page read a file's entries all at once, so the fix of 848 passed over all of them.

**Fix.** It reads them a block at a time, as the search for one blob does. The finder's script then gave 508 records.

**Test.** `test_a_bad_block_in_the_list_of_pages_hides_only_its_own` in `test_bad_blocks_in_archives.py`.

**Cost.** None that was seen.
