# Who leaves a retired node out

## The problem

`retire` left two files on the machine where it ran: `NAME.retired`, and `NAME.draining` while the node had data to pass on. Only that machine's supervisor or
`status` removed the second. So the monitor could show no single copies while the file still made `up` wait for the node (bug 306), `retire` and `reinstate` had to
be repeated on the node's own machine, and a supervisor's thread had to tell stale files from true ones (bugs 230 and 288 are of the same cause).

## Options

All were compared on paper.

| Who says "drained" | Verdict |
|---|---|
| The node | It cannot know that the others have made their copies. |
| Its supervisor, by a command | A dead supervisor would hide the count of single copies from the whole cluster for good. |
| **The leader, in the log** | Chosen. It uses the same function as `status`, on the same reports. |

| What `up` goes by | Verdict |
|---|---|
| Nothing: start every node, and do not wait for drained ones | Simplest, but the supervisor would restart a retired node for ever, and its disk could not be unmounted. |
| **The host's note** | Chosen. The note can be stale, so a supervisor that leaves a node out asks the trigger nodes once a second whether they call for it. |

## A node that is not at work when it is retired

The files had a third state for it, "sick": started until its partners had made up for it. My first plan was to call such a node drained at once, on the operator's word.
That is weaker in one case: it comes back with the only copies of some packs, and a `down` follows before it has passed them on. So the leader takes "drained" back
whenever a drained node answers and itself counts single copies. That needs no third state. The cost is one question every 0.5 s to each retired node that runs.

## etcd nodes

Their retirement is kept by the other two etcd nodes, and was never in the log. Without the file a retired one is simply started again, and is taken back if it works.
`up` does not wait for it. If both others lose their folders too, `retire` must be repeated.

## Earlier releases

Their files hold until a leader is seen. A node that they left out on its own machine is then given up in the log, and the files are deleted.
