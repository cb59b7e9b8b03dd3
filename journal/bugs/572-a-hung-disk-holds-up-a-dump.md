# A hung disk keeps a dump from its second copy

Status: fixed

**Found by** a model that wrote none of the code, which froze one of three ext4 filesystems 2 s into a dump of 30 s.

**How it showed.** Two minutes later 69% of the dump had two copies, and it was not saved, although two healthy disks had room. It was saved as soon as the disk thawed.

**Cause.** A dump's blobs got another partner only while the old one had lately said no, or had left a copy unanswered. But a node answers `later` to the offer of a blob
that it is still writing, and on a hung disk that never ends.

**Fix.** They leave a partner that is given up once it has taken nothing for 5 s, whatever it answers.

**Test.** `test_a_dump_is_saved_while_a_disk_is_frozen` failed 3 times of 3 under the old rule, and passed 10 of 10 under the new. The simulator's hung disk does not show the bug,
so `Dumps.GetTheirSecondCopyBesideADiskThatHangs` does not guard this rule. The cause was found by reading, and the node's answers were not traced.
