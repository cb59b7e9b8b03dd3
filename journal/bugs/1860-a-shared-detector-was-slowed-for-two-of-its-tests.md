# A shared detector was slowed for two of its tests

Status: fixed

**Found by** a model that wrote none of the code, reading the changed tests. It was not run.

**How it shows.** `fill_under_accepted_triggers` waits for 20 triggers to be accepted. Their windows now reach 15.6 s ahead, where 10 are allowed, and far outgrow its hold of 3 s. One test also sleeps for the buffer's length, which is now 200 s.

**Cause.** The tests' own. [Bug 1832](1832-noise-is-sent-for-longer-than-the-buffer.md) made `NOISY` 20 times slower, and `harness/fillers.py` and `test_reserved_blocks.py` import it too.

**Fix.** Those two have the former detector, of 20 µs and 10 s.
