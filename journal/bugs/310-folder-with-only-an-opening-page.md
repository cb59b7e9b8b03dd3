# The upgrade refuses a folder with packs and only an opening page

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools, as a lead. The model that fixed it made it show.

**How it showed.** A young cluster of 88ce916 with 16 storage nodes was upgraded. In two of ten tries one of its own folders was refused, as "not one that this
cluster was upgraded with". By the code, two such folders stop the start. Nothing was lost.

**Cause.** An opening page does not count as a folder's newest page, so such a folder is known by its first pack (bug 21). The node took the blob with the lowest name for that,
and in half of all clusters that is the page.

**Fix.** It takes the lowest pack.

**Test.** `test_a_folder_with_packs_and_no_page_is_adopted_if_the_log_names_their_builder` in `test_upgrade.py`, with the opening page.

**Cost.** None.
