# Two exports of one file server count as two disks

Status: fixed

**Found by** a model that wrote none of the code, reading the manual's limits. It was not shown on a real server.

**How it showed.** `archive` and `release` would free a run whose two copies were on one server.

**Cause.** `MountTable::disks_under` named a network mount by its device number, which differs between exports.

**Fix.** A mount of NFS, SMB or sshfs is named by its server. Two names for one server, and disks that several share, cannot be seen in the list of mounts.

**Cost.** A site with two separate arrays on one server must now say `same_filesystem`.

**Test.** `Mounts.AllThatOneFileServerExportsIsOneDisk`.
