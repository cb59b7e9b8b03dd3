# A dump with no second copy shows a plain 100%

Status: fixed

**Found by** a model that wrote none of the code, trying the web page in a browser.

**How it showed.** Two storage nodes were frozen during a dump. Its card said "100%, of 50 MB is written", and not that 0% had two copies.

**Cause.** The card shows the copied share only once the dump is draining, and this one still counted as being written.

**Fix.** That of [622](622-an-open-dump-is-shown-wrongly.md). The card now says "0% of 1.6 MB has two copies".

**Test.** `test_a_dump_that_is_all_written_is_shown_by_its_second_copies` in `test_the_page_says_only_what_is_known.py`, which fails on 2f0afab.

**Cost.** None.
