# A log segment is deleted while it is being copied back

Status: fixed

**Found by** a model that wrote none of the code, testing faults of the disks.

**How it showed.** A backup with a lost page took 4 s to copy into a running node's folder. The node deleted the file half way, the copy ended with no error, and the record stayed lost.

**Cause.** The part that had come held only freed pages, and the node took it for all.

**Fix.** A segment that something else has brought or resized since the node's start is swept only if it ends in a footer. Waiting until it has stopped growing was not built, since a sick disk can stall a copy for any time.

**What stays.** A node that is restarted during the copy takes the file for one of its own.

**Test.** `FreedPagesTest.AFileThatIsBeingCopiedBackStaysHoweverLongThatTakes`, and a mutation.

**Cost.** Such a file without a footer keeps its room, of up to 128 MiB, until the node's next start.
