# A salvage calls the run stopped before its triggers are saved

Status: fixed

**Found by** the simulator, when longer pages shifted the timing of a scenario.

**How it showed.** A salvage lost no page, and its first leader died just after its opening page was committed. The next leader gave up an accepted trigger, and its retry was `unknown`. It was not reproduced on real processes.

**Cause.** `RunControl` ended the run in its constructor, before the inherited triggers were counted. So the opening page said `stopped`, and a follower takes a stopped run's triggers for settled.

**Fix.** The run is `stopping` until `settle_inheritance` finds nothing unsaved, or its last record is in the log.

**Test.** `Bookmarked.ASalvageThatLosesNoPageSavesWhatWasAcceptedEvenIfItsFirstLeaderDies`, which now also checks the phase before the record, at any timing.

**Cost.** After such a salvage a new run can start only once those triggers are saved.
