# After a stall, one full module costs the other modules decisions

Status: fixed

**Found by** a model that wrote none of the code, trying the [rule for stalls](../busy-after-a-stall.md).

**How it showed.** One readout node was frozen, and its module's hold area of 1 s was full. All trigger nodes, or etcd, then stalled for 3 s. A healthy module's decisions were answered 2 s after the stall,
and 50 of 150 were `busy`. With that node at work, all were saved within 0.14 s.

**Cause.** Decisions that were put aside were judged strictly in turn, so the first one that found no room held up all the others. When the reprieve ended they were judged at once, and overfilled their hold area.

**Fix.** While the first one waits, a round goes through the others. A modest client's decisions also count as modest when they are judged again, which they did not.

**Test.** `Stalls.AModuleThatStaysFullAfterOneCostsTheOthersNoDecision`.

**Cost.** While a decision waits, each review spends up to a sixteenth of a loop's budget on others that find no room either.
