# A bare mount point is taken for an archive folder

Status: fixed

**Found by** a model that wrote none of the code, following other testers' leads.

**How it showed.** With a folder's disk unmounted, `pluck archive` marked the bare mount point, wrote a run beneath it, and freed that run. Once the disk was back, that copy was out of sight.

**Cause.** The guard asked whether the log knew that very path, and whether the folder had no run in it. Another spelling of the path passed, and so did a folder in which an archiver had begun to write.

**Fix.** A folder without a mark gets one only if every mark that the log knows can be seen somewhere, or if `--new-folder` names it. A mark that does not answer within 3 s counts as unseen.

**Test.** `test_a_bare_mount_point_gets_no_mark_whatever_it_is_called_or_holds`.

**Cost.** A new folder needs `--new-folder` whenever an earlier one is unplugged, and so does a folder whose mark was deleted.
