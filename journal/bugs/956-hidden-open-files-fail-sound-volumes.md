# Sound volumes fail on mounts that hide open files

Status: fixed

**Found by** a model that wrote none of the code, testing what Pluck assumes of filesystems and its host.

**How it showed.** On mounts like those of NFS and libfuse, `pluck archive` failed with "the files changed while they were checked", though nothing else touched them.

**Cause.** Without `RENAME_NOREPLACE`, `archive/draft_files.cpp` links a draft and unlinks it while it is open. Such a mount keeps a hidden name until some time after the close. Its removal changes the file's ctime, which is compared.

**Fix.** A draft is closed before it gets its name, so no open file is unlinked. An error of that close now fails the write too.

**Cost.** None.

**Test.** `test_folders_that_hide_open_files_take_a_volume` in `test_archive_folders_may_be_on_file_servers.py`. On a real mount it is a race, which the test's server always decides the same way.
