# An export kept its gaps after the data was back

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With the packs back and `verify` passing, a repeated `export` still said that no storage node had a copy, and
kept the gaps.

**Cause.** A listed file that matched its checksum was never looked at again, and the manifest's losses only grew.

**Fix.** A file with losses, or just after lost records, is written again if the cluster has more for it and nothing less. The
manifest's losses are then worked out anew. Lost settings are not made up for, since every file has the stand-ins.

Two other leads that share this number were not looked at: beyond a client's credit an invalid decision is answered `busy`, and with
a readout clock an hour off old decisions are accepted.

**Test.** `test_gaps_are_filled_when_the_data_is_back` in `tests/cluster/test_repeated_exports.py`, for packs and for the first, a
middle and the last record. A test in `test_holes.py` pinned the old answer, and now asks for the whole export.

**Cost.** Reasoned: a repeat reads the stored samples of each file that has losses.
