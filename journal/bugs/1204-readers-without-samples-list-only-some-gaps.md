# Readers without samples list only some of a dump's gaps

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** Of a dump with 399,956 gaps on 12 links, `records()`, a partial export and the archive's index had 262,144, on 8 links, with no warning.

**Cause.** The log lists no more, and only readers of samples looked for the rest in the manifests.

**Fix.** `RecordScan` reads the manifests of such a dump before it returns it, so every reader has all gaps.

**Cost.** Listing such a dump reads all its manifests, and fails if one is out of reach. Indexes that were written before keep the short list. So does the log of a released run, whose manifests are freed; its exports have all gaps. [Bug 1361](1361-a-short-list-of-gaps-passes-for-whole.md) has readers say so.

**Test.** `DumpTest.AScanGivesTheGapsThatOnlyTheManifestsList`.
