# A failing test catches every mutation

`mutate.py` does not check that the tests pass without a mutation. One pass was made while four of them failed, and six new mutations counted as caught that no named test catches. Four of them now have unit tests.

Two have been taken off the list, and their rules have no test yet:

| File | Mutation | Fault |
|---|---|---|
| `storage/repair.cpp` | `is_out(partner)` in `is_welcome` becomes `true` | A pack that has been moved goes back to a partner in its rack |
| `trigger/record/pack_mender.cpp` | `.volume = 1` | A mended pack goes into the run's first volume |
