# Lost IP fragments silence a host that lacks the package's settings

Status: open

**Found by** the model that fixed [118](118-lost-packet-costs-its-frame.md), of which it is a remainder.

**How it showed.** With the kernel's defaults, half a second of lost fragments left later records without samples.

**Cause.** The kernel drops all fragments while incomplete packets fill its 4 MB, which it frees after 30 s.

**Fix.** None is possible in an unprivileged process: the packets never reach a socket, and the limits are the host's. The package sets them from the next boot on.

**Test.** Expected to fail: `test_link_faults.py::test_lost_fragments_cost_only_their_own_packets[False]`.
