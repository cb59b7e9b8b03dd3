# A second fetch turns `excluded` into `overwritten`

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** First in a run with random faults. Link 0 was excluded, and a trigger was accepted. The other readout node froze, so it got an interim record. The link was included, and a storage node restarted. The record listed 2 s of link 0 as `overwritten`, and `explain` said that readout-0, which ran throughout, was frozen or down. Without the restart the link is wholly `excluded`.

**Cause.** The interim record ends the claim on link 0. The restart causes a second fetch, which finds the samples gone. If the second record lacks nothing that the first has, `SecondFetch::conclude` (`trigger/second_fetch.cpp:103`) uses its gaps, and so its reasons, instead of `in_both`, where the first reason stands.

**Fix.** The record keeps the first fetch's reasons in that branch too.

**Test.** `test_a_second_fetch_keeps_the_reason_excluded.py`.

**Cost.** None.
