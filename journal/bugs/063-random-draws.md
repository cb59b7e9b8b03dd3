# A batch of large `random` draws deposes every leader

Status: fixed

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** On 4,096 modules, 300 decisions that each drew 4,000 caused up to 28 takeovers in 20 s. Another client's timely triggers became `too_late`.

**Cause.** A draw costs count × modules. `Inbox` decodes groups of under 8 KiB on the leader's own thread, selection included, and so too any item whose settings have changed since it was decoded.

**Fix.** `Urn` keeps a sum for each 64 modules, so a draw takes at most 128 steps, and gives the same module as before. `Inbox` weighs a group's bytes by the detector's size when it chooses the thread, and decodes again in the same way after a change of settings. Decisions that are older than the leader's keys are still examined on its own thread, and gain only the quicker draw.

**Test.** `test_long_steps.py::test_large_random_draws_cost_no_takeover`, and a unit test that compares the draws with a plain walk.

**Cost.** From 256 modules on, smaller groups wake a worker. That is reasoned, not measured.
