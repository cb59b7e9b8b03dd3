# A deeply nested manifest crashes `export`

Status: open

**Found by** a model that wrote none of the code, testing the guards.

**How it showed.** A member with 200,000 nested lists was added to an export's manifest. The repeated `export` ended with SIGSEGV.

**Likely cause.** `export/manifest.cpp` lacks the limit on depth that `archive/sealed_json.cpp` has.

**Fix.** Not tried yet.

**Test.** `test_export_refuses_a_deeply_nested_manifest` in `test_commands_say_only_what_holds.py` is expected to fail.
