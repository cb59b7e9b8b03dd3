# A step back of under `link_wait_s` counts as live

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** The hosts and their links were set back by 1 s, as at a leap second, or by 1.5 s. The links' samples of that second were dropped, yet the run was that much longer than the detector time that it covered, and had no dead time. A step of 4 s gave 4.02 s of `link`. It is the same for simulated and UDP links. A step of 3 s, some 2 s after the links had started, gave 0.11 s, though 1.7 s of each link were counted as lost.

**Cause.** A silence of under `link_wait_s` is accounted only by the samples that the ring skips when it ends (`LinkWatch::observe`, `readout/link_watch.cpp`). A link that waits for its used times skips none, and those that it offers are counted as repeated (`ring/ring_writer.cpp:141`). The run's length goes on by the steady clock.

**Fix.** When a link whose samples were being dropped as used goes on, the readout node adds to its losses the steady time that is explained neither by new samples nor by more lag. A first attempt still lost most of it: the node looked in the ring for gaps that made up the count, and found the time before the link's start. The step soon after a link's start was not tried again.

**Test.** `test_a_short_step_back_is_dead_time.py`.

**Cost.** None.
