# A type within its reserved share makes all others busy

Status: fixed

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** With `hold_s = 4` and `shares = { beam = 0.5 }`, one unsaved beam window of 1.99 s made ten other triggers of 20 ms on its module `busy`.

**Cause.** `Admission::fits` and `is_busy` compare the demand of all types with the common part, so a share that is in use is taken off twice.

**Fix.** `Admission` also counts the other types' samples on each module. A trigger fits if those, and what reserved types hold beyond their shares, leave it room in the common part. Raising the common limit by what reserved types hold would have been wrong: their overlapping windows count several times, so others could have filled their share. Overlapping windows of other types count several times too, so beside a share in use they may still be refused before their part is full, as a reserved type's are.

**Test.** `test_false_refusals.py::test_a_type_that_stays_within_its_share_leaves_the_rest_to_others`.

**Cost.** With `shares`, one addition for each module of each trigger. None without. That is reasoned.
