# One host that spoils its share stops the archive

Status: fixed

**Found by** a model that wrote none of the code, trying to break the fix of [806](806-a-volume-comes-again-with-other-files.md). No release has it.

**How it showed.** One of three archivers changed a bit in both copies of what it wrote. Commit 049bdfec gave its share to the next host, and had the run archived within a second. With the fix of 806 the run was still waiting when the test was ended, after more than half a minute. Nothing was freed.

**Cause.** A file's name now follows from its contents, and a file that exists stays. So the next host kept the damaged files instead of its own, and failed too. Each new attempt dealt the share to the same host first.

**Fix.** A host that finds its share damaged beyond mending writes it once more, under random names. It does not replace the files, since a bad host that woke late could then replace sound ones after they had been checked.

**Cost.** Such a volume, if it is ever written again, has other files.

**Test.** `test_a_host_that_spoils_both_copies_of_its_share_holds_up_no_volume`.
