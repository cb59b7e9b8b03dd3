# `verify` and the archive's lag leave dumps out

Status: fixed

**Found by** a model that wrote none of the code, which tested the product as a new user.

**How it showed.** `verify` passed a stopped run whose dump had no record. `status` said that nothing waited for the archive while a saved dump was in neither folder.

**Cause.** `verify` took open dumps out of the unsaved triggers, and reported them nowhere. A dump's volume was listed without its size, and the lag took only that from it.

**Fix.** `verify` fails for a stopped run, and names the dump. The writers report their stored bytes, and the lag counts the volume's size, age and number. The alarm `archive_behind` still counts only ordinary volumes, since a dump holds up none of them.

**Test.** `assert_only_the_dump_is_amiss` and `test_a_saved_dump_counts_among_what_waits_for_the_archive`, in `test_using_dumps.py`.

**Cost.** A field in version 5 of `ShareContents`. A script that verifies a run as soon as it stops must wait for its dumps.
