# A hanging FUSE folder keeps processes from ending

Status: fixed

**Found by** a model that wrote none of the code, testing what Pluck assumes of filesystems and its host.

**How it showed.** One archive folder was a FUSE mount whose server took requests and kept the answers back. Readers did not end in 40 s. A leader and a monitor that had looked into it could be neither ended nor started again.

**Cause.** They touch the folders on threads of their own process (`recall/folder_threads.cpp`), and `export` waits for its workers. Once a FUSE server has read a request, Linux waits for the answer even after SIGKILL, so the process keeps its ports and its lock.

**Fix.** Only worker processes touch the folders. The archivers' way to start, kill and abandon one moved to `archive/worker_process.h`, and all use it. A reader's calls to open, read, list and stat go to a worker. `pluck archive` and `pluck check` do all their work in the folders in a forked one.

Moving a reader's whole search into the worker was rejected, since its questions are closures over the log's state. Forking one was rejected too, since the leader is large and has threads.

**Cost.** A reader starts a process for each folder that it uses, and each byte crosses a socket. One record by `Archive.waveforms` took 3 ms before, and takes 60 ms, since each call starts workers anew. `pluck archive` gives up after ten minutes without progress. A C++ program that finds no `pluck` of its version still reads in its own process, as it did.

**Test.** The first four in `test_archive_folders_may_be_on_file_servers.py`.
