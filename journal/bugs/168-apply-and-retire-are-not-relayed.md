# `apply` and `retire` are not relayed

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** On a host that was cut from the leader alone, `run`, `exclude`, `get`, `export` and `release` worked within a second. `apply` failed after 11 s with "no leader has answered" and advised `pluck down`. `retire` of a storage node failed after 31 s with "no trigger node leads even without it", and `salvage` after 30 s. The leader was well throughout.

**Cause.** They ask the trigger nodes outside a session (`cli/apply.cpp`, `launch/retirement.cpp`), and a standby answers such questions itself (`trigger/trigger_node.cpp`).

**Fix.** When the leader has not answered, `apply` asks the standbys to relay its connection, as a session does, and a standby passes the question for the configuration on. So the answer is the leader's own. `retire` and `salvage` take a standby that is ready, which means that it follows a leader and could take over at once, as proof of one.

**Test.** `test_relayed_apply.py`.

**Cost.** `salvage` asks all nodes for their status first. The fix is in the standbys, so like any other it holds once the cluster has been restarted after the upgrade.
