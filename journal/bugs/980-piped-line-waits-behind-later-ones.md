# A piped line that is due waits behind later ones

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** 100 decisions of 60,000 hits, due from 30 s on, were piped ahead of one that was due at 15 s. That one ended in `too_late`, with the exit status 0 and no warning.

**Cause.** `play/stream_source.cpp` stopped reading while 128 MiB of lines waited, and said nothing. The manual names only a bound of 256 MiB.

**Fix.** A stream is read 256 MiB ahead. A line that was due while that bound held it back is still sent, but `submit` names it at once, and exits with 2. Some bound must stay: a program that writes a day's sorted lines as fast as it can has to be held back, and a spool on disk would only move the bound.

**Cost.** `submit` may take 128 MiB more memory. A line behind 256 MiB of later ones is still late.

**Test.** `test_a_piped_line_is_not_held_up_by_150_mb_that_are_due_later` and `test_submit_names_a_line_that_lay_too_far_ahead_in_its_stream` in `test_clients_do_as_they_are_asked.py`.
