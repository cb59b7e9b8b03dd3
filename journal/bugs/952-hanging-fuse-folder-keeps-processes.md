# A hanging FUSE folder keeps processes from ending

Status: open

**Found by** a model that wrote none of the code, testing what Pluck assumes of filesystems and its host.

**How it showed.** One archive folder was a FUSE mount whose server took requests and kept the answers back. Readers did not end in 40 s. A leader and a monitor that had looked into it could be neither ended nor started again.

**Likely cause.** They touch the folders on threads of their own process (`recall/folder_threads.cpp`), and `export` waits for its workers. Once a FUSE server has read a request, Linux waits for the answer even after SIGKILL, so the process keeps its ports and its lock.

**Fix.** Not tried yet.

**Test.** `test_a_reader_ends_beside_a_folder_that_hangs` and `test_a_leader_that_has_looked_into_a_hanging_folder_can_end` in `test_archive_folders_may_be_on_file_servers.py` are expected to fail.
