# With a reserve or an unused share, a dead host stops data taking for good

Status: fixed

**Found by** a model that wrote none of the code, reading how write-offs use the menu's rooms.

**How it showed.** Accepted work awaited a dead readout node, and the log filled the disks. The write-off that should follow never
came, so every trigger was `busy` until an operator excluded the links. That took either a short dump among what waited, with a
reserve, or traffic only of a type with a share, while another share was unused.

**Cause.** With an open dump, `WriteOffs::shortage` took the free reserve for room that the dump's writers had set aside for a
moment. And `DiskRoom` counted only the refusals of types without a share, unless even the unused shares were full.

**Fix.** Both go by the room of the types that are refused.

**Test.** `Menus.AShortDumpThatAwaitsADeadHostDoesNotStopTriggersForGood` and `Menus.ADeadHostDoesNotStopATypeWithAShareForGood`.

**Cost.** None.
