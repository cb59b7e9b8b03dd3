# One silent node of a wide striped module hangs every builder

Status: fixed

**Found by** the model that fixed the leader's long steps, measuring them at the documented limits.

**How it showed.** With 8 modules of 8,192 links striped over two readout nodes, one node was frozen under triggers on all modules. Both builders stopped answering, and none of 200 accepted triggers was saved in 40 s. With 8 triggers and a freeze of 3 s, they were not all saved after 90 s.

**Cause.** A job that leaves out a node's links names 32,768 ranges. `RequestList` went through all of them for each of the 65,536 links. `bytes_of` did the same for each module.

**Fix.** Both search the ranges.

**Test.** `test_long_steps.py::test_builders_keep_up_with_wide_striped_modules_that_lack_a_node`. The builders now use 0.45 s of processor time in it.

**Cost.** None measured. Each part of a job costs one small allocation more for each module.
