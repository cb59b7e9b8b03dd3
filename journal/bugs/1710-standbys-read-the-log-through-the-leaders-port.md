# Standbys read the log through the leader's port

Status: fixed

**Found by** a model, counting the sockets of the leader's host. It cost only room at the port.

**How it showed.** At 200 kHz the storage node beside the leader sent 191 bytes for each trigger, which was more than the leader itself did.

**Cause.** Readers ask for a blob's first copy first. That of a large page is on the leader's host, so that the page passes the port only once.

**Fix.** A reader asks for the second copy of a large page first, unless the first is on its own host.

**Test.** `LargePages.OnlyTheLeaderReadsThemOnItsHost`.
