# Refusals outlast a takeover

Status: open for retries that are older than the keys' retention

**Found by** a model that wrote none of the code, checking the promises.

**How it showed.** At 120 kHz from 60 clients, with a buffer of 6 s, 4% of the decisions were sent again by a second client: up to 3 s later, and a few after over 8 s. After one leader was killed, 25 to 50% were
`busy` until the load ended, and retries waited up to 17 s. Without the retries, or without the kill, none was refused. Those were single runs on 32 shared cores. Nothing accepted was lost, and no answer was wrong.

**Likely cause,** from reading the code. A retry older than a quarter of the keys' retention was sought in the log, which decodes whole pages twice on the sequencer. A takeover's queue makes more of them that old.
And once a client's queue is longer than the buffer, what it sends beyond its credit is asked for in full, and soon sought too, so its queue grows further.

**Tried, and not kept** (5cbbebf5, on the branch `whole-keys`). The index keeps whole entries for all of the retention, as long as it has no more than about two million. Older retries, and those beyond that room, are still sought.

| Build | The machine's load | Thousands `busy` in each second |
|---|---|---|
| Before | 43 | 41 to 77 from the second second to the end |
| After | 36, and 34 with a profiler | 55 to 87, and 59 to 73, to the end |
| After | 39 | 15, 21, 21 and 1, and then none |
| Before, and after | 96, and 124 | Both refused throughout |
| After, with no retries | 81 | 29 to 116 throughout |

**These show little.** In two profiles of runs that did not recover, the sequencer got only 0.37 of a core, the porters took more than it did, and the search was a few percent of it. A leader that is short of
processor time stays behind without any retries. So the search may be only one of the things that tip it over.

Its gain is thus not shown, and needs a quiet machine. By arithmetic, each trigger node would keep about 8 MB more at 20 kHz, and up to about 100 MB of entries at 200 kHz.

**Kept since.** The index now has whole entries for all of the retention, up to eight million. [Hard traffic](../hard-traffic.md) has the figures. A retry within that time reads nothing from the log, which `Sequencer.ARetryWithinTheBufferReadsNothingFromTheLog` checks. An older one still costs two whole pages. Workers decode them, but the sequencer receives them.

**Test.** `Sequencer.ARetryOlderThanTheKeysCostsLittleHoweverFullItsPageIs` is expected to fail.
