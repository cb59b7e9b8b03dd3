# A dump's short list of gaps passes for whole if its manifests are absent

Status: fixed

**Found by** a model that wrote none of the code, testing the fix of bug 1204.

**How it showed.** A dump with about 400,000 gaps on 12 links was archived, and its volume was moved away. `records()` and `follow_records()` gave 262,144 gaps on 8 links, and raised nothing. A released run did the same.

**Cause.** The search for the other gaps passed over a manifest that is lost, and one in an absent volume counts as lost. For a released run it was not made.

**Fix.** `RecordScan` clears `has_more_gaps` only once it has read every manifest. Python's readers, followers and `list` give such a record, and then fail with its number.

**Not chosen.** To fail the scan would hide all later records. To count the record as damaged would make `verify` report a loss for a released run.

**Cost.** Listing a run with such a dump exits with 1 after its release, or while its volume is away. An index that is written in that state still has the short list.

**Test.** `DumpTest.AScanGivesTheGapsThatOnlyTheManifestsList`, with a mutation. The finder's script now sees each reader raise, for the absent volume and for the release, and all gaps in its control.
