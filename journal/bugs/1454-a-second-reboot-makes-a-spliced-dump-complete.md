# A dump with samples of a clock's second pass is complete after another reboot

Status: open

**Found by** a model that wrote none of the code, cutting the power.

**How it shows.** A readout host reboots during a dump with its clock set back, and finishes it from the second pass. If it reboots again before the dump is saved, the record is complete. Without that reboot it has a gap of one sample, which marks the second pass (R2).

**Cause.** `DumpShare::marked_contents` makes the marks only for the report, from the times that both the present rings and earlier ones have had. No manifest has them, and the third rings never had those times.

**Narrowed.** A writer now puts each window's mark into its next manifest, as soon as it knows that its rings have had one of those times before. That is no later than the packs of the second pass, if a leader or an earlier manifest has told it by then.

**Narrowed again.** A writer that has not heard of the first pass begins a chain of its own. So whoever joins two chains of others that share no blob, and that cover the same samples, marks those. A host that stands in does so too.
Two writers on one memory can leave such chains as well, if the host reboots before the second has found the first. That sound dump then lacks one sample. Bits of the memory's identity in the blobs' names would tell the two cases apart, but would make it likelier that two writers draw the same names.

**What remains.** A dump gets no mark if it is ordered only after the second reboot, on samples that an overlapping dump has stored. Nor does one whose second writer never heard from a leader, if the first pass stored none of the same times, or if the second covers all and the first one's disks are out.
A manifest would have to list the times that came twice. Its bytes are those of release 972fa891. Gaps on a link that no detector has were considered, but they would count as covered, and show in the record's list of links.

**Tests.** `Dump.IsNotCompleteInATimeOfEarlierRingsThoughItsHostRebootsAgain`, `Dump.KeepsItsMarkIfItsHostRebootsAgainBeforeItsEnd` and `Dump.IsNotCompleteThoughItsSecondWriterNeverHeardOfTheFirstPass`. The last passed without the fix at first, since the second pass began with a gap inside the window. Its mutation showed that. What remains is from reading, and has no test.
