# A retry ends in `unknown` although its record is whole

Status: open

**Found by** a model that wrote none of the code, reading the limits that the manual admitted.

**How it shows.** A retry of an archived decision ends in `unknown` if the leader's host sees neither archive folder. By reading, so may one whose record lies among more than 64 ranges of damaged ones.

**Cause.** The leader reads the folders itself, and every page repeats the list of damaged records, which is therefore cut.

**Fix.** Not tried. An archiver could fetch the page, and the list could go on in further pages.

**Test.** One assertion of `FreedLog.ARetryGetsItsRecordFromTheArchiveOrElseUnknown` is expected to fail.
