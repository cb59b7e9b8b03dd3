# A deeply nested manifest crashes `export`

Status: fixed

**Found by** a model that wrote none of the code, testing the guards.

**How it showed.** A member with 200,000 nested lists was added to an export's manifest. The repeated `export` ended with SIGSEGV.

**Cause.** `export/manifest.cpp` lacks the limit on depth that `archive/sealed_json.cpp` has.

**Fix.** Both kinds of manifest are read by `parse_shallow_json`.

**Cost.** None that was seen.

**Test.** `test_export_refuses_a_deeply_nested_manifest` in `test_commands_say_only_what_holds.py` failed before the fix.
