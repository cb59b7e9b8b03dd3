# Disks that all go back to one moment pass for a power cut

Status: fixed

**Found by** the model that fixed bug 192, as what that fix leaves.

**How it showed.** With storage-2 down, an accepted trigger was saved and read as complete. After a power cut both other nodes came back with folders and
bookmarks from before that, but no older than the last page of storage-2. The cluster started, and gave the trigger a second record, with its samples missing.

**Cause.** Nothing that is left has heard of the first record.

**Fix.** Every host now keeps a note of the latest commit, so the case as it was found asks for a salvage. What is left is a loss that no host which the
start hears has noted: that of the last second, or one whose notes went back too. Every byte on every disk is then what a power cut at that earlier moment would have left, and after that one the
cluster must start by itself and record its accepted triggers. The only prevention is a third witness of each commit, which would stop saving whenever one of three storage
nodes is down.

**Test.** The two cases of `test_all_disks_with_a_record_go_back` in `test_salvage.py`.

**What is left, on real processes.** A model that wrote none of the code had two hosts lose their last 0.3 s in a power cut, while the third storage node lagged. 67 saved records vanished with no alarm, and `verify` passed.

**Second fix.** "The only prevention" above was wrong in two ways. The third witness need not be a storage node, and it need not be waited for once it is plain that there is none.
A commit is now told of only when a third host has it (`ThirdWitness`). That is the page's third copy, which is written while etcd commits. If it is 20 ms late, or there is
no third storage host, the leader asks a few other hosts for their notes. If no other host answers within 0.4 s, the log goes on with two until one does.
That case is [1080](1080-two-hosts-alone-have-no-witness.md).

Holding back the commit itself was weighed and not built. It puts a third sync in every page's path, and a note could not stand in, since notes name only committed places.
Holding back only the `saved` messages would have let `run stop` overtake them.

**Its tests.** `test_two_disks_lose_their_last_writes_while_the_third_storage_node_lags`, and `third_witness_test.cpp`.

**Cost.** Answers wait for the later of the commit and the third copy. With a storage node of three out, or with two storage hosts, they wait for a note, and other hosts
write up to one for each commit. In a cluster of just three hosts, the failure of one costs 0.4 s once, and a slow one up to that much each time. `Noted` has a new field.
