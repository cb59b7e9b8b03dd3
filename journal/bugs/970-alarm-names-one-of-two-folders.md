# The alarm names only one of two absent archive folders

Status: open

**Found by** a model that wrote none of the code, trying the web page in a browser.

**How it showed.** With both folders gone, the page and `status` named only the first. A shifter would believe that one copy can be read.

**Likely cause.** Not traced. An archiver seems to report only the first fault that it finds.

**Fix.** Not tried yet.

**Test.** `test_the_alarms_name_both_absent_folders` in `test_the_page_says_only_what_is_known.py` is expected to fail.
