# With only two hosts left, a commit has no third witness

Status: open

**Found by** a model that wrote none of the code, as a form of [231](231-disks-that-go-back-together.md). It is what the fix of that leaves.

**How it shows.** One of three hosts is frozen or down, and records are saved on the other two. The power fails, and both of their disks lose writes that they had synced, with the bookmarks and notes.
The cluster starts without those records, and with no alarm. The same goes for a cluster of one or two hosts.

**Why it is not fixed.** Every byte on every disk is then what a power cut at the earlier moment would have left, after which the cluster must start by itself. So no start can tell.
The only prevention is to save nothing while one host of three is out. That would lose samples at each single failure, to learn of a loss that takes four.
A note in another place, as for [932](932-a-move-loses-records-unseen.md), does not help: it is one more synced write on the same two hosts. Only the clients know, and a start cannot wait for them.

**Test.** `test_two_disks_lose_their_last_writes_while_the_third_host_lags` is expected to fail.
