# An expected failure hangs the tests, but only in CI

Status: fixed

**Found by** a run of CI that did not end in 90 minutes. It named no test. Eight had no result, and among them were the only two expected failures that its summary lacked.

**Cause.** The test of bug 1341 compared megabytes of files, and failed as it should. Where `CI` is set, pytest then works out the whole difference, line by line. Runs by hand did not set it.
A first guess, a deadlock with the FUSE servers that tests run in their own process, was wrong.

**Fix.** The tests compare archives by their files' digests. `.ci/run` sets `CI` itself, so that a run by hand is the same. A cluster test that takes 15 minutes now fails and says where it stood.

**Test.** With `CI=true`, `test_a_file_with_the_blobs_of_another_is_mended` was still in `difflib` after 30 s. It now ends.
