# Dumps with many gaps that end together are never saved

Status: fixed

**Found by** a model that wrote none of the code, which tested the edges of what is allowed.

**How it showed.** Fifteen dumps of 280,000 gaps each stayed unsaved, and so did every later dump of that host, even after a restart.

**Cause.** Each share's gaps were bounded, but one message has all shares. Over 16 MiB it was not sent.

**Fix.** A node holds back the contents of later volumes until they fit.

**Test.** `ShareGaps.ThoseOfManyVolumesAreReportedInTurn`.

**Cost.** A dump with very many gaps may be saved only after an earlier such dump.
