# One silent node of a wide striped module hangs every leader

Status: fixed

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** With 8 modules of 8,192 links striped over two readout nodes, one node was frozen and one trigger asked for all modules. Each trigger node in turn was busy for 4 to 13 s, and was deposed.

**Cause.** `ModuleWatch::note_behind` goes through each range of the deferred links, and adds all of the node's ranges of that module for each. Striped, every link is a range, so the work is quadratic, and no budget counts it.

**Fix.** It goes through the modules once, and tests each part once.

**Test.** `test_long_steps.py::test_a_silent_node_of_wide_striped_modules_costs_no_takeover`.

**Cost.** None.
