# A type within its reserved share makes all others busy

Status: open

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** With `hold_s = 4` and `shares = { beam = 0.5 }`, one unsaved beam window of 1.99 s made ten other triggers of 20 ms on its module `busy`.

**Cause.** `Admission::fits` and `is_busy` compare the demand of all types with the common part, so a share that is in use is taken off twice.

**Fix.** Not tried yet. Suggested: raise the common limit by what the reserved types hold within their shares.

**Test.** Expected to fail: `test_false_refusals.py::test_a_type_that_stays_within_its_share_leaves_the_rest_to_others`.
