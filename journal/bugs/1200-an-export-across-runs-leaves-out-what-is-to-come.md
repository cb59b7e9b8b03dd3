# An export across runs leaves out a run whose matches are still to come

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** `export --all-runs --dumps --follow` lacked a dump that was accepted and not yet saved, and exited with 0. Just after a roll it did not follow the open run.

**Cause.** The search for runs counted only saved records.

**Fix.** For an export it counts unsaved triggers too, and with `--follow` the open run, unless the wanted times ended an hour before that began.

**Cost.** With `--follow`, the export now lasts until the open run stops. Runs that begin later are left to a repeat.

**Test.** Both in `test_exports_across_runs.py`.
