# Readers call data lost while a running cluster's folder is moved

Status: open

**Found by** a model that wrote none of the code, trying operators' mistakes.

**How it showed.** The cluster's folder was renamed under its running nodes. `list` then said that the run had lost data. All of it was back after `down` and `up`.

**Cause.** A storage node finds its files by their paths, so it cannot tell a folder that was moved from one that was deleted. All nodes then say that they lack the blobs.

**Fix.** Not tried. A node could hold its folder open, and say that it does not know while that folder lives on under another name.

**Test.** None yet.
