# A narrow source is trusted with more than it can deliver in time

Status: fixed

**Found by** a model that wrote none of the code, reading the [wide window](../the-wide-window.md). It showed it in the model of `fetcher_test.cpp`. No release had it.

**How it showed.** Behind an uplink of 0.3 to 0.8 MB/s, small triggers waited up to 640 ms behind bulk work, and at 0.5 MB/s their source was disconnected. That was after its first turn had shown its speed.

**Cause.** A source's window was cut to what it delivers in 200 ms, and then doubled after any turn of up to 400 ms. So it swung up to 800 ms, beyond the 500 at which a request is overdue.

**Fix.** It doubles only after a turn of up to 200 ms. The longest waits in those cases are now 210 to 410 ms.

**Test.** `Fetcher.BulkWorkBehindANarrowUplinkMakesNoSmallTriggerOverdue`.
