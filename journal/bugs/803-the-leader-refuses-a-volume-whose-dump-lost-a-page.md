# A lost page that accepted a dump keeps its volume and all later pages for ever

Status: fixed

**Found by** a model that wrote none of the code, testing the archive.

**How it showed.** The page that accepted a dump was lost, and the one with its record was not. The leader refused the volume every few seconds, with no alarm, and `--accept-losses` was refused because the volume waited.

**Cause.** The walk counted a dump only where it was accepted, so it found one trigger too few. No record was lost, so the report gave no reason for that.

**Fix.** The walk also counts a dump where it is saved, and any lost page excuses a low count. That is safe, since a volume with a lost page is not freed. An archiver now tries its report on its own copy of the log's state,
so one that the leader would refuse raises `archive_trouble`.

**Test.** `test_a_lost_page_that_accepted_a_dump_holds_up_no_volume`.

**Cost.** None.
