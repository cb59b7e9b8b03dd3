# The ring library's notice overwrites the rings of a source without standard streams

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A source was started with its standard streams closed. The rings' file got descriptor 2, and the notice that nobody read the samples went over its header. The readout node could not start again, and accepted triggers lost their samples.

**Cause.** Only the `pluck` program guarded against closed streams, and its libraries did not.

**Fix.** `LinkRings::open` and `Client::connect` first put `/dev/null` in the place of a closed stream, opened so that using it still fails.

**Test.** `test_a_source_without_standard_streams_keeps_its_rings.py`.

**Cost.** None. A source must be built again to get the fix.
