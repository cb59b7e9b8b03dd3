# The history omits commands that succeeded

Status: open

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** There was no entry for a second `run stop`, an `apply` of an unchanged file, a `trust` of a sound link, or an `archive` that wrote a deleted file again.

**Likely cause,** by reading. An entry is made only for a command that reaches the leader, or for a change that a node makes. These commands return before that.

**Test.** `test_the_books_are_kept_as_the_manual_says.py::test_the_history_has_an_archive_command_that_only_mended_a_file` is expected to fail. It has the one command of these that changes something.
