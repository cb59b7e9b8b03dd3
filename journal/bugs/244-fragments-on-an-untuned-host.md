# Lost IP fragments silence a host that lacks the package's settings

Status: fixed

**Found by** the model that fixed [118](118-lost-packet-costs-its-frame.md), of which it is a remainder.

**How it showed.** With the kernel's defaults, half a second of lost fragments left later records without samples.

**Cause.** The kernel drops all fragments while incomplete packets fill its 4 MB, which it frees after 30 s.

**Fix.** A host whose settings cannot hold `ipfrag_time` of its links refuses fragments from the first one, with an alarm that has the remedy. No unprivileged process can do more: the packets never reach a socket. See [the decision](../links-carry-a-count.md#ip-fragments).

**Before that.** None is possible in an unprivileged process: the packets never reach a socket, and the limits are the host's. The package sets them from the next boot on.

**Test.** `IntakeTest.FragmentsAreRefusedFromTheFirstUntilTheHostIsSetUpForThem`, and the tests of fragments in `test_link_faults.py`.
