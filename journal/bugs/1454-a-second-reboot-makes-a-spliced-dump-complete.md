# A dump with samples of a clock's second pass is complete after another reboot

Status: open

**Found by** a model that wrote none of the code, cutting the power.

**How it shows.** A readout host reboots during a dump with its clock set back, and finishes it from the second pass. If it reboots again before the dump is saved, the record is complete. Without that reboot it has a gap of one sample, which marks the second pass (R2).

**Cause.** `DumpShare::marked_contents` makes the marks only for the report, from the times that both the present rings and earlier ones have had. No manifest has them, and the third rings never had those times.

**Not tried.** The marks would have to be in a manifest. But they depend on the windows of all dumps that share it, and on the leader's word about earlier rings, which may come after the manifest is stored.
To mark every dump that has writers on two earlier rings would call sound ones incomplete, and would miss a dump that lies wholly in the second pass.

**Test.** `Dump.IsNotCompleteInATimeOfEarlierRingsThoughItsHostRebootsAgain` is expected to fail.
