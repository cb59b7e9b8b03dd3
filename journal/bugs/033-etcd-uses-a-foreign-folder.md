# etcd's key went into another user's folder

Status: fixed

**Found by** a model that wrote none of the code, testing monitoring and access.

**How it showed.** Another local user made `/dev/shm/pluck-HASH/etcd-0/` with an empty draft of the key in it. `up`
exited 0, the key belonged to that user, and etcd accepted it.

**Cause.** The etcd node ignored the result of `mkdir`, checked no owner, and wrote the key through a draft that it
opened if it existed.

**Fix.** Both levels of the folder must belong to this user, and are closed to others. That is checked again before each
start and wipe of the member, since `/dev/shm` may be cleared in between. The key and certificates are created
exclusively. `up` names the cause before it starts anything. The same mistake was in the credentials: a `cluster.dir`
that another user has made in a place such as `/tmp` is now refused. Refusing every `cluster.dir` of another owner was
considered and dropped, since a container's volume commonly has one, by the operator's choice. The rings had the check
already, `bench` uses `mkdtemp`, and the readers' spool has no name.

**Test.** `tests/cluster/test_foreign_folders.py`, which needs root.

**Cost.** A user who takes the folder's name first keeps the host from starting until it is removed. Root can no longer
start a cluster in another user's folder directly under `/tmp`.
