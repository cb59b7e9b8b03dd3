# A burst whose dump does not fit is lost whole

Status: fixed

**Found by** a model that wrote none of the code, testing the self-trigger.

**How it showed.** With room for 136 s, a burst's dump of 287 s was refused as `too_large`, and nothing was dumped. No log had the refusal. Only an alarm did, for ten minutes.
By the code, an earlier dump's `saved` also ended that alarm, and so did the next burst's dump.

**Cause.** The self-trigger knew one window, and all dumps' answers had one tag.

**Fix.** It asks for a part, and halves that until it fits. All parts have one key and time, so two self-triggers get one between them. The whole is still asked for while it is `busy`, since dumps that overlap share their samples.
An answer counts only for the burst of its time. A refusal is logged.

**Test.** `SelfTrigger.DumpsOnePartOfABurstThatDoesNotFit`. The alarm's end has no test.

**Cost.** Up to half of the room stays unused. A burst whose dump is `busy` for over 0.5 s may get two records.
