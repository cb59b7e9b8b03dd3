# What four fixes leave

Status: open

**Found by** the authors of those fixes.

- Of 929: a library's `stop_run()` with no open run is not entered in the history.
- Of 952: a C++ program with no `pluck` on its PATH reads the archive in its own process, so a hanging FUSE folder can keep it from ending.
- Of 960: two data hosts that both lost power in a run, across an edit, still need `down` and `up`.
- Of 980: a piped line behind 256 MiB of waiting ones can be late. It is named, and `submit` exits with 2.

**Test.** None yet.
