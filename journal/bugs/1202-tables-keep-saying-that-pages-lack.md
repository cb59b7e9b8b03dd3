# Exported tables keep saying that pages lack

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A run was exported as tables while a log page was lost. The page came back, and the repeated export succeeded, but its file still had `livetime_lacks_pages` set.

**Cause.** Files were written again only if the returned pages changed the live time.

**Fix.** Tables are written again whenever lost pages are back.

**Cost.** That repeat writes every file of the run.

**Test.** `test_tables_no_longer_say_that_pages_lack_once_those_are_back` in `test_repeated_exports.py`.
