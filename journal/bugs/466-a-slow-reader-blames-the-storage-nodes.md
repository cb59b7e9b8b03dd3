# A slow reader calls a volume on tape lost by the storage nodes

Status: fixed

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** A follower fell behind, and its next volumes were moved out of both folders. It gave the rest, and said that no storage node had a copy. It named neither the archive nor a volume.

**Cause.** The reads followed the run into the archive, but the message was worded by what was known when the run was opened.

**Fix.** A run shares what its reader has last heard of the archive, and the message comes from that.

**Test.** `test_archive_changes.py::test_volumes_that_come_and_go_under_readers_mislead_none`.
