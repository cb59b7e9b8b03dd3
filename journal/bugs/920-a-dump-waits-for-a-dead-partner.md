# A dump's second copy waits for one dead partner

Status: fixed

**Found by** a model that wrote none of the code, testing dumps.

**How it showed.** One of three storage nodes was killed 3 s into a dump of 12 s. `run stop` and `down` succeeded. The disk with the first copies was then lost, and with it the last 9.5 s, though the third node had been idle.

**Likely cause,** by reading. `DumpStores::send` stores one copy, and repair sends the second only to the share's one partner.

**Fix.** Repair waits 30 s for a silent partner to spare the copies that it may have. That is no reason to wait with blobs that it was never sent, so a dump's go elsewhere after 2 s (`Repair::drain_elsewhere`).
They go only to as good a partner, and a thousand at a time, so a brief restart moves neither a whole backlog nor anything to a control host.

`down` would still have ended the nodes as soon as the first copy was written. It now waits for the drain, until its timeout or until that has stood still for 6 s. Refusing to go down was rejected, since a drain may take hours.

**Test.** `test_a_dump_whose_partner_died_outlasts_the_loss_of_one_disk_after_down`, and `Scenario.ADumpDoesNotWaitForADeadPartner`.

**Cost.** `down` takes longer while a dump drains. A dump that is not yet `saved` still has one copy of what has not drained.
