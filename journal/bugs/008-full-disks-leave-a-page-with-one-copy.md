# On full disks a page stays at one good copy

Status: fixed

**Found by** a model that wrote none of the code, trying the project's own caveats.

**How it showed.** With all disks full and two copies of a page damaged, the page had one good copy 50 s later. The count was true.

**Cause.** One flag, `Compared::takes_blobs`, covers packs and pages, and is false without room for packs.

**Fix.** A node without room for packs still says that it takes last copies of pages, and its partners send it just the pages that no other
partner can show. If the page's own partners are gone, any such node will do. They may use a quarter of the log's reserve, so that
refilling a whole node cannot keep a run from being stopped. Beyond that a page still waits for room, and `single_copy_blobs` counts it.

**Test.** `test_a_damaged_page_is_repaired_on_full_disks` in `test_copies_on_odd_disks.py`.

**Cost.** One more field in `Compared`. Up to a quarter of the log's reserve, again after each restart of a full node.
