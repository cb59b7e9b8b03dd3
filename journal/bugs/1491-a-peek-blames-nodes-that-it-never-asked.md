# A peek blames nodes that it never asked

Status: fixed

**Found by** a model that wrote none of the code, by reading, and shown in the simulator.

**How it showed.** A new client, 60 ms away, peeked at 12 healthy nodes with `link_wait_s = 0.5` and room for one part at a time. Five of them were listed as `readout_unreachable`.
By the same count, the defaults need 40 nodes at a round trip of 50 ms, and a peek that fills the client's cap at each.

**Cause.** A node's silence begins when it is dialled, and goes on once it connects. It also ran while the client's own cap kept it from asking that node.

**Fix.** That time is left out. Starting the silence again would be simpler, but a node that hangs up after each question could then be waited for without end.

**Test.** `Peeking.ANodeThatWaitsForItsTurnIsNotSilent`, with a mutation. The checker of random seeds excuses any node that gave no answer, asked or not, so it could not see this.
