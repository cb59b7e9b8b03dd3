# etcd members that have all grown were wiped at the same moment

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [104](104-memory-under-faults.md).

**How it showed.** The `etcd` on the path was a script that ran the real one with `GOGC=off GOMEMLIMIT=260MiB`, so each member had about 230 MB. Ten minutes after `up`, all three were wiped within
52 ms, and etcd was founded anew. With all storage nodes up, that cost a takeover. With one dead, no leader started again: "looking for the end of the log, and waiting for storage-2". Debian's etcd 3.4 as
Pluck starts it stays far below the limit, so it takes another version, or growth in all three.

**Cause.** `wipe_if_overgrown` (`etcd/etcd_node.cpp`) goes by what the others last said. Members that were founded together reach their least life together, and each still sees the others serve.

**Fix.** A member is replaced only for growing by 128 MiB beyond what it had after its first minute. And each node has its own 10 s of every minute for that, with 10 s between them.

**Test.** `EtcdNode.MembersThatAreAllLargeStayAndThoseThatAllGrowGoOneAtATime`. The first trial, of 11 minutes on real processes, was not repeated.

**Cost.** None.
