# Storage nodes without descriptors said "lost", and standbys kept the hole

Status: fixed

**Found by** a model that wrote none of the code, following up leads.

**How it showed.** For 30 s no storage node could open a file. Readers called intact records lost. Later the leader failed, and its successor dropped 20 accepted triggers for good.

**Cause.** Three steps. A failed `open` counted as damage, so the node gave up its copies, and 20 s later said "no". It went on saying so while it read the file again. A standby that had met the false hole never read those pages again.

**Fix.** Reads and syncs that fail with EMFILE, ENFILE or ENOMEM are repeated (`storage/shortage.h`). Meanwhile the disk counts as out, with that cause in the alarm. A node says "later" while a scan gets further than the one before it, or a new file is loaded, and now also when it is asked to check a copy. A standby whose ledger has a hole builds it afresh as the last step before it claims the office. A new kind of error was the first idea, but every caller of the disk would have had to treat it rightly. For up to half a second after real read errors of over 20 s have ended, a node still says "no": it has not tried again yet.

**Test.** `test_false_losses.py`: `test_nodes_without_descriptors_give_up_no_copy` and `test_a_standby_looks_at_a_hole_again_before_it_leads`. `Reading.NothingIsLostWhileADiskThatFailedForLongIsReadAgain`.

**Cost.** Reasoned: a takeover beside a real hole among the recent pages reads those pages once more. A node in a shortage answers nobody.
