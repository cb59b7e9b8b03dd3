# A dump does not wait for a paused link process

Status: open

**Found by** a model that wrote none of the code, testing dumps.

**How it showed.** A link process was paused for 5 s, with a buffer of 20 s, and caught up. A dump had a gap there, while an ordinary record of that time was complete.

**Likely cause,** by reading. The dump's writer takes each slice as final once the link has been silent for `link_wait_s`, however long the window and the buffer still last. A listed gap is never filled.

**Test.** `test_an_accepted_dump_gets_every_sample.py::test_a_link_process_may_pause_for_less_than_the_buffer` is expected to fail.
