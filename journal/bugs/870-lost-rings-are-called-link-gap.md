# Samples that went with the rings are blamed on the link

Status: fixed

**Found by** a model that wrote none of the code, which tested dumps, and by another that tested the leader.

**How it showed.** After a power cut or `down`, samples that the links had delivered were listed as `link_gap`.

**Cause.** New rings decided by their first Keep's `through` whether there had been triggers before them. That is 0 under a leader that has claimed nothing yet.

**Fix.** The Keep says from the log's state whether there have been any. The rings still note the moment by their host's clock, so a host that boots with its clock behind blames the link for that much.

**Test.** `Dumps.BlameNoLinkForWhatAPowerCutTook`.

**Cost.** One byte in version 5 of a Keep.
