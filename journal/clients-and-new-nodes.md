# Clients that outlive a change of nodes

## The problem

To add a storage node takes a restart of some seconds, which a sender's retries cover. But the handshake compares the numbers of nodes, so the trigger source ended with "its configuration differs".

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Clients leave the numbers out of the handshake | Enough for senders. A reader would go on with the old list, in which storage nodes have other ids once a builder is added, and could call a pack lost that lies on two new nodes. |
| The client makes a new world | Its session has the open decisions and the commands' ids, and other threads post to the old one |
| **A client that is refused for the numbers asks for the list** | The handshake stays as strict, so no client reads with a wrong list. Trigger nodes keep their ids, so the session stays. The store is replaced, and its open reads are asked again. |

A client that has lent out its store, as the monitor's audit and the archivers do, keeps its list. They restart with the cluster anyway.
