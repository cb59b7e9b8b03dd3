# A dump gives up packs that a former head's twin still names

Status: fixed

**Found by** the simulator, in seed 5000194 on 48989d60.

**How it showed.** A dump had stored its head and the twin, and a second dump then extended it. Two disks were lost before it was saved, with both copies of that former head. Its packs and its twin were left, but the record listed their samples as `overwritten`.

**Cause.** Later manifests name a former head, and not its twin. The mending read only what they name.

**Fix.** For a lost manifest it also reads those of the same count that the storage nodes list, and takes one with the same checksum. If that is lost meanwhile, the mending starts again.

**Cost.** A few more reads, only when a manifest is lost.

**Test.** `Dump.KeepsThePacksOfAFormerHeadThatIsLostButHasLeftATwin`, with a mutation. The seed passes.
