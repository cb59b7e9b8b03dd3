# The Python package, the installed library and `pluck check`

Options here were compared on paper unless a figure is given. The figures are from a shared 32-core machine;
[times-of-the-interfaces.md](times-of-the-interfaces.md#python) has them all.

## Ctrl-C in a blocking C++ call

Python runs signal handlers only when asked, and `Client`'s calls assume that their wait ends with an answer.

1. A cancel flag that every wait checks. Each caller of `work_until` would need a path for "no answer".
2. A thread for each call, abandoned on Ctrl-C. It would go on, and might start a run after the interrupt.
3. A hook in the event loop that may throw, after which the client is thrown away.

We chose 3, with a new client for each call, which also makes `Cluster` safe to share between threads. The price is a
connection each time: `run_state()` takes 8.5 ms in all, and a lone `submit()` 14 ms. Streams keep their connection.

pybind11's `gil_scoped_release` is not used. An interpreter that is exiting ends a daemon thread by unwinding it where
it takes the lock, and in a destructor that aborts the process. `Unlocked` parks the thread instead.

## Events

Callbacks into Python would make the network's thread wait for the interpreter. A queue of events has no good bound:
blocking `send` when it is full deadlocks a script that sends everything first and reads afterwards. So each event is
written into its batch, which is freed once it is finished and dropped.

Tests found two mistakes in the first version. A timeout was checked only after the decisions had gone out. And the
first busy state could arrive before the client noted that it had a leader, so it read as `leaderless`.

## Headers

The sources include `"core/config.h"`. Installing them like that would put `core/` and `net/` on a user's include
path, where a header of theirs with the same name would win. The build writes copies with the prefix `pluck/`.

## What `check` compares

The handshake refuses only differences that would corrupt data, so that hosts can be restarted one by one after, say, a
change of `max_wait_s`. Other differences were invisible. A node's `SocketWorld` now answers `AskSetup` with a checksum
for each such key, and its clock. A clock read between a question and its answer gives bounds that no delay can
falsify, and the tightest of four counts. So a loaded machine can hide a small offset, but not invent one.

A client gives up at once only if most trigger nodes refuse it and none lets it in. Giving up at the first refusal would
let one badly set host stop every command.
