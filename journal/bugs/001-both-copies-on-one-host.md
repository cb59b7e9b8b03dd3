# Both copies stayed on one host, and were called safe

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools, and by another that tested storage.

**How it showed.** After a storage host was added, a node was moved, or a host's only node was retired and reinstated,
earlier packs kept both copies on one host. `status` showed no single copies, `verify` passed, and losing that host
lost 200 of 200 records.

**Cause.** A blob's partner came from its entry's header. Failure domains were looked at only when a new partner was
chosen. `verify` counted nodes, and `check` looked only at the configuration.

**Fix.** Whenever the domains change, and for each blob that arrives, repair judges the partners that are in the node's
own domain. A pack loses such a partner. A page keeps it only as its third copy, beside one on another host, if there is no third
host. A blob with no partner counts as single, and is copied at once. The count is null while any blob is unjudged. The new partner follows
from the blob's name, so that the two holders, and one that restarts, mostly pick the node that has it already.
`verify` goes on asking until it has two good copies that are apart, and `check` reports the count.

Treating the whole neighbour as lost, as the report suggested, would not do: with two storage hosts it rightly holds
third copies of pages, and the count would never reach 0.

**Test.** `test_counting_copies.py`: `test_copies_that_come_to_share_a_host_are_spread_again`, in all three ways, and
`test_every_tool_tells_of_copies_on_one_host`. `TrueCopies` in `tests/unit/storage` has the restart, and the case of two hosts.

**Cost.** Reasoned: both old holders make a copy and repair deletes nothing, so such a pack ends with three or four.
