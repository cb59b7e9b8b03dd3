# A dump is `accepted` at its window's end although one host has no order

Status: fixed

**Found by** a model that wrote none of the code, which recorded clients' requests under faults. It saw this once.

**How it showed.** A data host was cut off. The dump was `accepted` when its window ended. The host came back before `saved`, and had by then overwritten samples that were in its rings at `accepted`.

**Cause.** The fix of bug 867 held that nothing is left to promise once the window is over. But the rings have the window's end for `buffer_s` more, and the share goes back to a node that returns before the record is logged.

**Fix.** As for any trigger, the answer waits until the node has the order or the record is saved. Only a node whose links an operator has excluded is not needed.

The first try also spared a node that had written its whole share. Another model broke that with a takeover: the next leader takes the log's `written_at` for each node's word, though it counts abandoned shares too.

**Test.** `Dumps.AreNotAcceptedAfterTheirWindowWhileAHostLacksTheOrder` and `Dumps.AreNotAcceptedByTheNextLeaderWhileAHostLacksTheOrder`.

**Cost.** Beside a dead host whose links are not excluded, `pluck dump --no-wait` returns only once the dump has drained.
