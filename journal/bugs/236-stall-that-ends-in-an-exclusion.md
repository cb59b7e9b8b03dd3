# A stall that ends in an exclusion counts as live

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** With `link_wait_s = 8` a link fell silent, and 6 s later an operator excluded it, which frees the triggers that wait for it. Its module had 0.03 s of dead time. If the link came back instead, it had 6.05 s. By reading, the gaps that a late link has yet to report are missed likewise.

**Cause.** A stall of under `link_wait_s` is reported only when it ends. From the exclusion on, the leader passes over all that the node says of that link (`listed_links` and `note_losses` in `trigger/peers/module_watch.cpp`), also about the time before it.

**Fix.** When a link that is over 0.1 s behind is excluded, the time from its last report until then is logged as `link`. That is right for a link that was only late, too, since the triggers that waited for it go without its samples.

**Test.** `test_a_stall_that_ends_in_an_exclusion_is_dead.py`.

**Cost.** None.
