# A dump with gaps is called complete

Status: fixed

**Found by** a model that wrote none of the code, which tested dumps.

**How it showed.** It overlapped a dump with very many gaps. `saved`, `list` and `verify` called it complete, and `get` listed three gaps.

**Cause.** The writer cut the list of the whole share, and none of this dump's gaps was left.

**Fix.** An order names each dump's window, and a shortened list keeps a gap of each that has any.

**Test.** `test_a_dump_is_incomplete_although_another_ones_gaps_fill_their_list` and `ShareGaps.AShortenedListKeepsOneOfEachDumpThatHasAny`.

**Cost.** A field in version 5 of `DumpOrder`. Records that were saved so stay as they are.
