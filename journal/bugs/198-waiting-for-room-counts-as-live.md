# Triggers are refused in live time after a wait for room

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes to the leader.

**How it showed.** A trigger of 1 MB came every 20 ms, and one of two storage nodes froze for 3 s. The triggers of 2.9 s were `busy`, and `livetime` had 1.1 s as dead. Before the fix of [59](059-accepted-before-room-is-allocated.md) both were 1.4 s. A stall of etcd also refuses more than before, and so does one of storage for a type with a reserved share. With no fault, `max_wait_s` = 0.1 and storage on tmpfs, one trigger of 150 MB made 156 of its client's 5,000 small ones `busy`, where none had been.

**Cause.** In a stall the need outgrows the allocated room, and `Judge` holds the client's decisions. They are judged only later, and are then refused since the stall has become long, or since they are late (`Throttle::is_late`). Dead time begins then, and not when they came. `DiskRoom::is_late_` counts only as `large_backlog`, though it refuses triggers of any size.

**Fix.** That of [197](197-waiting-for-room-loses-samples.md).

**Test.** The second in `test_triggers_that_wait_for_room.py`.

**Cost.** None. It left [224](224-refusals-in-a-storage-stall-count-as-live.md).
