# What four fixes leave

Status: open

**Found by** the authors of those fixes. Each of these three has a test that is expected to fail, and no fix was tried.

- Of 952: a C++ program with no `pluck` on its PATH reads the archive in its own process, so a hanging FUSE folder can keep it from ending. Refusing to read would break programs that work today.
  See `test_a_cpp_reader_can_end_while_its_folders_hang` in `test_archive_folders_may_be_on_file_servers.py`.
- Of 960: two data hosts that both lost power in a run, across an edit, still need `down` and `up`. Each would have to learn that the other keeps no claimed samples, though their configurations differ.
  See `test_two_readout_hosts_that_lost_power_in_a_run_take_the_edit` in `test_edits_on_many_hosts.py`.
- Of 980: a piped line behind 256 MiB of waiting ones can be late. It is named, and `submit` exits with 2. A spool on disk would only move the bound.
  See `test_a_piped_line_is_not_held_up_by_270_mb_that_are_due_later` in `test_clients_do_as_they_are_asked.py`.

**The fourth is fixed.** Of 929: a library's `stop_run()` with no open run was not entered in the history, since only the command made that entry. Now `Client` does, for the command and both libraries.
Such a call also dials the nodes that keep the history, and the C++ library gains the part `logbook`. The test is `test_the_history_has_each_stop_that_found_no_open_run_once` in `test_python.py`.
