# A dump's second copy waits for one dead partner

Status: open

**Found by** a model that wrote none of the code, testing dumps.

**How it showed.** One of three storage nodes was killed 3 s into a dump of 12 s. `run stop` and `down` succeeded. The disk with the first copies was then lost, and with it the last 9.5 s, though the third node had been idle.

**Likely cause,** by reading. `DumpStores::send` stores one copy, and repair sends the second only to the share's one partner.

**Test.** `test_an_accepted_dump_gets_every_sample.py::test_a_dump_whose_partner_died_outlasts_the_loss_of_one_disk_after_down` is expected to fail.
