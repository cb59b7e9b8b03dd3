# A leader that cannot reach a readout node

## The problem

The leader alone decided that a readout node was out, and alone carried claims to it. With only the leader's server cut from one
readout host, 88ce916 gave a trigger no `accepted` and then saved it incomplete, although two builders could reach the node
(`test_only_the_leaders_server_is_cut_from_a_readout_host`). A new leader also waited a whole buffer again for a node that had long been dead.

## The options

Only the last was built, and the others were weighed on paper.

| Option | Why not |
|---|---|
| Ask the builders before giving up samples | No gap, but claims and `accepted` would still stop, and a window longer than the ring would be lost |
| Hand the lead to a standby that reaches the node | Costs every trigger a takeover, and flaps if each trigger node lacks another host |
| Relay through a standby | Standbys have no connections to readout nodes, and what matters is whether a builder can fetch |
| **Relay Keeps through a builder** | |

After 250 ms without an answer, the Keep also goes through a builder that has a connection to the node, and through the next one 250 ms later.
"Silent for the leader" then means "silent for the builders", and the rule for giving up did not have to change. Nothing is sent while all is well.

Two things were needed beside it. The builder on the leader's server hands jobs back at once, so it is always the least loaded, and
would get the retries too. Builders therefore list the nodes that they cannot reach, and jobs prefer those that reach theirs. The same list has the
length of each outage, which a new leader believes for a node that it has never heard itself, if every builder agrees.

A node ignores a Keep that another has overtaken, so a connection on which one was outstanding would wait for ever. The leader closes it.

## A node that only the leader reaches

Its triggers waited, with only a warning that named the builders, and their jobs went to a builder and back after each of the node's answers (read, not measured).

| Option, on paper | Why not |
|---|---|
| Give up after the buffer, as for a silent node | The node is known to run and to hold the samples. They cannot be taken again, and the brief has them kept however long the rest stalls. |
| Fetch through the leader | Puts samples on the one thread that must never look dead, for a fault that also needs any builder on the node's own host to be down |
| **Wait, say why, and let the operator choose** | |

This is a stall of the builders, like the loss of them all, and no sick source. Time is bounded for sources, because waiting brings back nothing that they did not deliver.
The cost is bounded too: the node's modules become `busy`, and others go on. After 3 s, the time that builders may need to reconnect,
the critical alarm `readout_cut_off` names the node, and its jobs rest until a builder reaches it. `pluck exclude` frees the triggers at once.
