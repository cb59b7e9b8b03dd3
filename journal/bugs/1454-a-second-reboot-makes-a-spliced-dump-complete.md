# A dump with samples of a clock's second pass is complete after another reboot

Status: open

**Found by** a model that wrote none of the code, cutting the power.

**How it shows.** A readout host reboots during a dump with its clock set back, and finishes it from the second pass. If it reboots again before the dump is saved, the record is complete. Without that reboot it has a gap of one sample, which marks the second pass (R2).

**Cause.** `DumpShare::marked_contents` makes the marks only for the report, from the times that both the present rings and earlier ones have had. No manifest has them, and the third rings never had those times.

**Narrowed.** A writer now puts each window's mark into its next manifest, as soon as it knows that its rings have had one of those times before. That is no later than the packs of the second pass, if a leader or an earlier manifest has told it by then.

**What remains.** A host that reboots again before it has heard of the first pass stores no mark. Nor does a dump get one that is ordered only after the second reboot, on samples that an overlapping dump has stored.
To mark every dump that has writers on two earlier rings would call sound ones incomplete, and would miss a dump that lies wholly in the second pass.

**Tests.** `Dump.IsNotCompleteInATimeOfEarlierRingsThoughItsHostRebootsAgain`, which was expected to fail, and `Dump.KeepsItsMarkIfItsHostRebootsAgainBeforeItsEnd`. What remains is from reading, and has no test.
