# A batch of large `random` draws deposes every leader

Status: open

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** On 4,096 modules, 300 decisions that each drew 4,000 caused up to 28 takeovers in 20 s. Another client's timely triggers became `too_late`.

**Cause.** A draw costs count × modules. `Inbox` decodes groups of under 8 KiB on the leader's own thread, selection included, and so too any item whose settings have changed since it was decoded.

**Fix.** Not tried yet. Suggested: choose the thread by work and not by bytes, decode again on a worker, and draw with a Fenwick tree.

**Test.** Expected to fail: `test_long_steps.py::test_large_random_draws_cost_no_takeover`.
