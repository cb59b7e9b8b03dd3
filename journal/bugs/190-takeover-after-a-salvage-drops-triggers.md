# A takeover after a salvage that loses no page gives up the waiting triggers

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of salvage, restores and `up`.

**How it showed.** Three triggers were accepted, every process was killed, and two folders were emptied, with the bookmarks
intact. `salvage --yes` was run while the builder was away, so the triggers still waited. The leader was then killed (or the whole
cluster restarted). They never got a record, and a retry ended in `unknown`, although their samples were held. Without the
takeover all were saved.

**Cause.** The salvage's leader logs the run as `stopped` at once: `RunControl`'s constructor calls `skip_lost_tail` and so `stop`
(`trigger/run_control.cpp:41`, `:48`, `:286`) before `unsaved_` has the inherited triggers. Every other trigger node then drops
them by `is_settled` (`log/hole.h:32`, `Follower::finish`).

**Fix.** That of [204](204-salvage-stops-the-run-too-early.md), which the simulator found at the same time: the run stays `stopping` until its triggers are saved.

**Test.** `test_salvage.py`.

**Cost.** None.
