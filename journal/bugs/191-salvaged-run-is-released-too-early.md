# A salvaged run passes for finished while its triggers wait, and can be released

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of salvage, restores and `up`.

**How it showed.** As in bug 190, with no takeover. While the triggers waited, `list`, `verify` and `export` called them lost ("no
storage node has a copy of records 2-4"), and `release --accept-losses` passed. With the builder back they were then never saved:
a retry got no answer in 90 s, their samples stayed held, and `down` refused until `--force`. Before the fix of bug 45 they were
given up, and nothing hung. Also, once all are saved `export` still exits with 1 ("records 5 onwards"), though the bookmarks have
shown that nothing is missing.

**Cause.** That of bug 190: `has_stopped` is true, so `ReleaseRun` passes (`trigger/run_control.cpp:363`), and storage nodes take
no packs of a released run. The run is marked `cut_short` also when no page is missing (`:52`).

**Fix.** That of [204](204-salvage-stops-the-run-too-early.md), which the simulator found at the same time: the run stays `stopping` until its triggers are saved.

**Test.** `test_salvage.py`.

**Cost.** None.
