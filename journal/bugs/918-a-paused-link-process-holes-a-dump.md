# A dump does not wait for a paused link process

Status: fixed

**Found by** a model that wrote none of the code, testing dumps.

**How it showed.** A link process was paused for 5 s, with a buffer of 20 s, and caught up. A dump had a gap there, while an ordinary record of that time was complete.

**Cause.** The dump's writer takes each slice as final once the link has been silent for `link_wait_s`, however long the window and the buffer still last. A listed gap is never filled.

**Fix.** Until its window has ended, a dump gives a silent link the buffer's length to catch up. Waiting for the window's end in every case was not tried: the ring no longer tells why older samples are missing.
At first the silent stretch was left out of the dump's claim, which caused [1006](1006-a-paused-links-samples-have-no-claim.md).

**Test.** `test_an_accepted_dump_gets_every_sample.py::test_a_link_process_may_pause_for_less_than_the_buffer` failed before. `Dumps.WaitForALinkProcessThatIsPausedForLessThanTheBuffer` is new.

**Cost.** A dead link's gap is listed later, but its dump is saved no later.
