# Two hosts that go back to another history outvote the third

Status: fixed

**Found by** a model that wrote none of the code, testing storage and the operator's tools.

**How it showed.** After a crash, two of three storage hosts had their folders and bookmarks put back to an earlier cluster or an abandoned history. A leader started on that, with no `log_end_unknown`, in 5 of 367 mixtures of
folders and bookmarks. The third folder is refused with an alarm and stays as it is.

**Cause.** Two bookmarks that fit the folders outvote one that does not.

**Fix.** Under [the new rule](../witnesses.md) nothing votes. One folder, bookmark or note that the history does not explain stops the start.

**Test.** `test_witnesses.py`, and the scenarios `Histories` and `OneNoteIsEnoughAgainstAllStorageHosts`.

**Cost.** A restore, a fresh start and a start beside one foreign folder need `pluck salvage`.
