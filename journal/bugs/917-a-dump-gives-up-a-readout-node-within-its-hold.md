# A dump gives up a readout node within its hold

Status: open

**Found by** a model that wrote none of the code, testing dumps.

**How it showed.** A readout process was out for 9 s, of the 24 s that `buffer_s` and `hold_s` allow, across the end of a dump of 8 s. The dump lacked 7 s of its links. A dump that outlasted the same outage was complete.

**Likely cause,** by reading. `ShareBook::choose_holder` abandons a share once the window is over and the node is given up. That takes only `buffer_s`, as for ordinary triggers.

**Test.** `test_an_accepted_dump_gets_every_sample.py::test_a_readout_process_may_be_out_across_the_end_of_the_window` is expected to fail.
