# The end of a delay passes for the return of a clock that went back

Status: fixed

**Found by** a model that wrote none of the code, testing the links and clients.

**How it showed.** A path had delayed all packets by 60 ms for 3 s. The link's clock went back by 25.6 ms, and 30 ms later the queue drained. A complete record then had
samples of the wrong time, in 3 runs of 3. Release 2fe2898 listed a gap. Two older tests of wrong clocks kept wrong samples on a starved machine, which may have been this.

**Cause.** The link's usual pace had become the delayed one. As the queue drained, the packets of the wrong time reached that pace, which `Probation` took for a return.

**Fix.** A probation that begins with a step back knows its size, and takes each skip ahead off it. A run that has only caught up with the pace is no return while more than
the slack is left. Lost and reordered packets counted as skips, which left [348](348-a-loss-undoes-a-step-back.md).

The first attempt missed steps of four or five packets amid the drain, whose packets never looked late. The second measured the step from the link's furthest packet, and so
took a believed time that had yet to pass that packet for a new step. The third caused [342](342-one-piece-costs-a-second.md) and left [343](343-a-late-copy-undoes-a-step.md).

**Test.** `DelayedLink.TheEndOfTheDelayIsNoReturnOfAClockThatWentBack`, and `PacedLinkTest.AClockMayReturnDuringAShortDelay` for the other side.

**Cost.** A leap ahead that a delay hides, and that ends during that delay, now costs the second of [245](245-a-step-costs-a-second.md): a tester's 10 ms leap under a 15 ms delay lost 851 ms, listed, where it had lost none. Reasoned: four or more wrong packets that take none of the link's time, and end just where it was, now cost a second of samples, which are listed.
