# With one dead readout node, `down --force` gives every trigger only 3 s

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes of `down`.

**How it showed.** readout-0 had died with a claim whose record was saved since. A trigger on readout-1 alone needed 6 s
more. `down --force --timeout 25` did not wait for it, and its record lacked its samples. 2fe2898 waits and saves them.

**Cause.** `Shutdown::finish_work` (`launch/down.cpp:124`) cuts the whole limit to `dead_readout_limit` if any dead node
has a stored claim. It decides that once, before a leader has said that the claim is over, or the supervisor has
restarted the node.

**Fix.** With `--force` the whole limit is kept. Without it `down` may still refuse after 3 s, which loses nothing.

**Test.** `test_down_waits_its_whole_timeout.py`.

**Cost.** None. The bug was in no release.
