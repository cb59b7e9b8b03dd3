# `verify` beside a `release` reported the run as lost

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `verify` was still reading when the run was released. It said that no storage node had a copy of the samples.

**Cause.** It did not ask again whether the run was released, as `get` and `export` do.

**Fix.** It asks before it reports any fault.

**Test.** `tests/cluster/test_verify_beside_a_release.py`.

**Cost.** Reasoned: a `verify` that finds a fault needs a leader once more.
