# The alarm names only one of two absent archive folders

Status: fixed

**Found by** a model that wrote none of the code, trying the web page in a browser.

**How it showed.** With both folders gone, the page and `status` named only the first. A shifter would believe that one copy can be read.

**Cause.** An archiver reported only the first fault that it found.

**Fix.** It looks at both marks, and names each fault.

**Test.** `test_the_alarms_name_both_absent_folders`.

**Cost.** None.
