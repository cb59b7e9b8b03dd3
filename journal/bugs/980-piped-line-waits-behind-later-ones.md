# A piped line that is due waits behind later ones

Status: open

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** 100 decisions of 60,000 hits, due from 30 s on, were piped ahead of one that was due at 15 s. That one ended in `too_late`, with the exit status 0 and no warning.

**Likely cause.** `play/stream_source.cpp` stops reading while 128 MiB of lines wait, and says nothing. The stated bound is 256 MiB.

**Fix.** Not tried yet.

**Test.** `test_a_piped_line_is_not_held_up_by_150_mb_that_are_due_later` in `test_clients_do_as_they_are_asked.py` is expected to fail.
