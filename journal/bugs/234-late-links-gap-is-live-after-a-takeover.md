# A late link's gap from before a takeover counts as live

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** A UDP link lagged by 7 s and left out 1.5 s of samples. The leader was killed before that gap had reached the readout node. A record listed the whole gap, and `livetime` gave the module no `link` time at all. Without the takeover it gave 1.5 s. With a lag of 4 s, 0.4 s were missed.

**Cause.** `ReadoutWatch::take_over` (`trigger/peers/readout_watch.cpp:80`) counts each link only from `link_wait` and a second before the last leader's end, and `ModuleWatch::note_losses` (`module_watch.cpp:242`) cuts gaps off there. A late link has not yet reported up to then. By reading, a stall of such a link is cut off likewise (`module_watch.cpp:151`).

**Fix.** Each page lists the links that are over 0.1 s behind, and since when ([215](215-stall-that-ends-with-the-rings.md)). A new leader counts such a link from then. A gap that is told again is judged by when it became known, and not by when it ended.

**Test.** `test_a_late_links_gap_is_dead_across_a_takeover.py`.

**Cost.** That of 215.
