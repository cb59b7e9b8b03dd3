# The ring library's notice kills a source whose logger has exited

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** An outside source had its standard error in a pipe whose reader had exited. Its readout node was away for 3 s, the library said so, and SIGPIPE ended the source. All later samples of its links were lost.

**Cause.** The library's own thread wrote to standard error with SIGPIPE at its default.

**Fix.** That thread blocks SIGPIPE. The program's own handling of the signal is unchanged.

**Test.** `test_a_source_outlives_the_reader_of_its_errors.py`.

**Cost.** None. A source must be built again to get the fix.
