# `down` fails for a file that another host's `down` has freed

Status: fixed

**Found by** `test_a_restored_folder_without_a_bookmark_stands_for_the_backup`, which failed once in a full run of the tests.

**How it showed.** Nine hosts of one machine went down together. One said that it could not read a file of claims, and that the rings stayed. They had gone, and nothing was lost.

**Cause.** `down` lists the files of claims and then opens each. The last host to go down removes them all, and can do so in between.

**Fix.** A failure counts only if a second listing finds the same files. Otherwise the check begins again. A file that is missing is not simply taken for empty, since another may have come in its place.

**Cost.** One more listing after a check that fails.

**Test.** `test_hosts_go_down_together.py` removes the file just before each of four opens. Two of those failed before the fix, with the same message.
