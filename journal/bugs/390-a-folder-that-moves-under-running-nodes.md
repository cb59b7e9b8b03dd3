# Records are saved at the old path of a cluster's folder that has moved

Status: fixed

**Found by** a model that wrote none of the code, trying operators' mistakes.

**How it showed.** The cluster's folder was renamed under its running nodes, and `list` said that the run had lost data. That was first left as it was, since all came back after `down` and `up`.
That was wrong. With triggers running, 30 were called `saved`, and after `down` and `up` in the new place 9 were there, with no alarm.

**Cause.** A storage node finds its files by their paths. It took its folder for wiped, and made a new one at the old path. The bookmarks and notes had moved too, so no witness knew of the later pages.

**Fix.** A node holds open the lowest folder that has both its own and the cluster's. While it lives on under another name the node's disk counts as out, as if it were unmounted, and the alarm says to move it back.
If only the node's folder moves, the bookmarks stay and stop the next start.

**Replaced** by the rule of [391](391-a-folder-that-moves-to-another-filesystem.md).

**Test.** `test_copied_folders.py::test_nothing_is_saved_while_the_folder_is_moved_under_its_nodes`.

**Cost.** Two more `stat` calls for each request to such a disk. That was not measured.
