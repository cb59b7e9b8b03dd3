# `verify` fails a healthy run when readers crowd a link

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and the monitor.

**How it showed.** 40 `verify --part` read a healthy run through one port of 100 Mbit/s. With a queue of 1 s, 6 exited
with 1 and said that packs have "no good copy". With a queue of 20 ms, 2 said "only one good copy". No node had failed.
The test keeps a queue of 0.75 to 1.5 s, with no loss, on the data hosts' ports for 9 s; with 0.2 s it passes. The other
half of row 100, takeovers caused by readers, did not show.

**Cause.** Reasoned from the code: storage nodes are dialled on demand, a dial is given up after 500 ms
(`net/tcp.cpp:12`), and a check of copies gives a node up after 5 s of silence (`hopeless_silence` in
`blob/blob_reader.cpp`) and is not repeated. Reads wait 30 s, and are repeated. Bug 140 has the same false words for a
node that is really cut off.

**Fix.** After a dial that failed, a reader gives its next dial to that storage node 2 s. `verify` bears with a holder's silence
for 15 s, and after that says that the node did not answer (bug 140). Nodes and submitters dial as before, since they need a
healed path at once. A queue of over 2 s still lets no connection through. Takeovers caused by readers, the other half of this
number, did not show in 14 trials, and nothing was changed for them.

**Test.** `test_verify_passes_a_healthy_run_over_a_crowded_link.py`.

**Cost.** Reasoned: beside a dead node whose blobs have no second copy yet, `verify` takes 15 s to fail, not 5.
