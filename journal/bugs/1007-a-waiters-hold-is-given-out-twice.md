# A waiting trigger's hold is given out twice

Status: fixed

**Found by** a model that wrote none of the code, testing the fix of [910](910-a-silent-readout-node-is-given-up.md).

**How it showed.** A waiting trigger filled the hold of a host that was cut off. A second long one was taken. The host returned during its window, while the builders stalled for longer than the buffer. The second got `accepted` and `saved` together, with its samples `overwritten`.

**Cause.** `Needs::set_parked` frees a waiter's hold, so that a dead host does not make its modules `busy`. A node that returns keeps the old claims first, and a trigger that has a number cannot be refused, as in [112](112-numbered-but-not-accepted.md).

**Fix.** The node never acknowledged the second trigger, since it had no room. The client library made its `accepted` up, and [no longer does](../what-accepted-may-promise.md).
So the hold is promised once. The second trigger is like any that is taken while its node is silent: it gets what is still there, and lists the rest.

**Options** that would save its samples too, on paper. None was built.

| Option | Why not |
|---|---|
| Count the waiters' hold | One long waiter on a dead host makes every trigger on its modules `busy`, whole-detector ones too, until it is excluded. That loses more samples. |
| Count it, and write off when it is full | That gives up promised samples for ones that were never promised. |
| A second hold for waiters | It takes half as much hold memory again on every host, and another layout, which running link processes do not know. |

**Test.** `AbsentReadouts.PromiseNothingToATriggerForWhichTheyHaveNoHoldWhenTheyReturn`
