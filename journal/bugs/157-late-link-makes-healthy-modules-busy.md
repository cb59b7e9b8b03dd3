# A late link makes modules of healthy hosts `busy`

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** Link 0 was 10 s behind, which is within the longest lag, with `hold_s = 5`. Triggers on its module and on one of a healthy host waited, with 4.5 s of windows. A trigger of 1 s on the healthy module alone was `busy`. If the link stalls for as long instead, it is saved.

**Cause.** The fix of [79](079-cut-off-node-makes-healthy-modules-busy.md) makes interim records only for a link that is in no trouble yet (`is_long_awaited`, `trigger/peers/readout_watch.cpp`). After `link_wait_s` a lagging link has the trouble `late`, and is still waited for.

**Fix.** A link that is `late` or `skipping`, and 3 s behind, counts as long awaited too.

**Test.** `test_late_link_leaves_other_hosts_their_holds.py`.

**Cost.** Reasoned: while a link lags by over 3 s, each trigger on it and on another host has an interim record in the log.
