# `submit` exits with 0 though added lines were not sent

Status: open

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** While a file played, it was saved with one more line by a rename, as editors do. The line was not sent. `submit` warned, but exited with 0 where the manual says 2.

**Likely cause.** `play/player.cpp` fails only if the open file has grown. `was_written_anew()` only warns.

**Fix.** Not tried yet.

**Test.** `test_submit_fails_if_an_editor_adds_a_line_to_its_file` in `test_commands_say_only_what_holds.py` is expected to fail.
