# The upgrade refused folders with packs and no page

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A young cluster of 0.1.0 with 16 storage nodes had two such folders. They were refused, so no leader started.

**Cause.** A folder of version 1 was known only by its newest page.

**Fix.** One without pages is known by the builder process that wrote its first pack, and is adopted if that run's records name a
pack of that process. Adopting it on trust would let a release delete another cluster's packs, since those of version 1 go by
their run's number.

**Test.** `test_a_folder_with_packs_and_no_page_is_adopted_if_the_log_names_their_builder` in `tests/cluster/test_upgrade.py`.

**Cost.** Reasoned: that upgrade reads the pages of one run, until it finds the builder.
