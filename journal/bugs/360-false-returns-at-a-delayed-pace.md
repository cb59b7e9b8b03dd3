# Other ways for a step back to pass for a return as a delay ends

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [348](348-a-loss-undoes-a-step-back.md).

**How it showed.** A delay of 60 ms drained while the clock was 60 ms back. One overtaken packet, a second step back, or six lost pieces then left 420 to 700 ms of wrong samples, in 10 runs of 10.

**Cause.** The fixes of 332, 343 and 348 each refined what counts as the skip that undoes a step. But the root is that the old pace was a delayed one, which a clock that stays behind can reach.

**Fix.** If the link's pace at the step is later than the best of the last 30 to 60 s, a return must come at that best pace, and not within a second.
The first attempt ruled out any return instead. A tester then lost all samples to a brief step every 800 ms, long after a delay of 5 ms had ended, and four far-off packets lifted the ban.
The second had the best pace and no ban. A clock that overshot by the delay then kept 600 ms of wrong samples, and 49 of another tester's 540 stories had wrong samples, against 18 with the first.
A delay that the link's watch does not know is left to the earlier rules, which leaves [365](365-a-step-back-under-an-unknown-delay.md). Counting skips in both directions was weighed: each reordered packet would have added to the step.

**Test.** `ADelayedPaceIsNoReturn`, `AClockReturnsAtThePaceFromBeforeTheDelay` and `AnOvershootThatTheDelayCoversIsNoReturn`, of `DelayedLink`.

**Cost.** Reasoned: a brief step back during a lasting delay costs a second, and each further step begins it again while the delay lasts. That is listed.
