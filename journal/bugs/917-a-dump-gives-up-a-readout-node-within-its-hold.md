# A dump gives up a readout node within its hold

Status: fixed

**Found by** a model that wrote none of the code, testing dumps.

**How it showed.** A readout process was out for 9 s, of the 24 s that `buffer_s` and `hold_s` allow, across the end of a dump of 8 s. The dump lacked 7 s of its links. A dump that outlasted the same outage was complete.

**Cause.** `ShareBook::choose_holder` abandons a share once the window is over and the node is given up. That takes only `buffer_s`, as for ordinary triggers.

**Fix.** A share is not given up while its node had the order, has not written it all, and is neither excluded nor written off: see [Waiting for readout nodes](../waiting-for-readout-nodes.md).

**Test.** `test_an_accepted_dump_gets_every_sample.py::test_a_readout_process_may_be_out_across_the_end_of_the_window` failed before. `AbsentReadouts.AreWaitedForByADumpWhoseWindowEndsMeanwhile` adds a takeover.

**Cost.** The whole dump cannot be read meanwhile, and keeps every host from going down unforced.
