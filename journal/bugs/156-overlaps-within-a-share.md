# Overlapping windows within a share make all other types busy

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** With `hold_s = 4` and `shares = { beam = 0.5 }`, two beam triggers had the same window of 1.99 s. A trigger of another type for 0.1 s on that module was `busy`, with half of the hold free. Beside one beam trigger it is saved.

**Cause.** The fix of [78](078-share-blocks-other-types.md), `Admission::has_common_room` (`trigger/admission/admission.cpp`), adds up a reserved type's windows with their whole lengths, and takes the excess over its share off the common part. `fits` then falls back on comparing all types' demand with the common part.

**Fix.** Each share keeps a `Demand` of its own, so overlapping windows count once, both towards a type's own share and towards the common part. Bounding a type's excess by the module's whole demand was rejected: other types' windows would then count twice.

**Test.** `test_overlapping_windows_within_a_share.py`.

**Cost.** Reasoned: with `shares` set, the leader notes each window a second time. Without, nothing.
