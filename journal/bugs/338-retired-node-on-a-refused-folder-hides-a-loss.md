# Beside a retired node on a refused folder, a run with a lost pack cannot be exported

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A retired node ran on another cluster's folder, and a pack was lost. `export` (3 times of 3), `verify` and `release --accept-losses` stalled for 120 s, and then said that the three healthy nodes do not answer. Nothing more was lost.

**Cause.** The retired node puts every read off, so the first round of a search (`blob/blob_reader.cpp`) took all of its 30 s. The second round, which confirms a loss, ran on the same clock and so gave every node up at once.

**Fix.** The nodes in service get their own 30 s in the second round. The wait for the retired node is not shortened: one that is overloaded or still loading puts reads off too, and may have the only copy.

**Test.** `test_a_retired_node_on_a_refused_folder_hides_no_loss.py`, for `export`. In one more run of that case, `export` named the loss after 30 s, `verify` named it too, and `release --accept-losses` succeeded after 60 s.

**Cost.** None. Each search for a lost blob still waits 30 s for such a node, until it is switched off.
