# Links carry a count

## The problem

Release bae1f6b judged a link's timestamps by when its packets arrived. A step back and a delay give the same packets at the same moments, and so do a leap ahead and the end of a delay.
So each rule was right for some stories and wrong for others. The sorter and six watches had grown to 1,781 lines, and ten bugs were open in them. Three of those kept wrong samples in complete records
([318](bugs/318-step-back-over-three-losses.md), [319](bugs/319-new-time-believed-too-soon.md), [365](bugs/365-a-step-back-under-an-unknown-delay.md)). The fix of 343 caused 346, those of 332 and 345 caused 347, and five attempts at 365 each closed only some stories.

## The options

| Option | Verdict |
|---|---|
| A further rule on arrival times | The packets do not hold the answer. |
| A count alone, and timestamps made from it | A board that drops samples without counting them, or reboots, would get wrong times that it never sent. |
| A count, and believe any offset that lasts a second | Keeps a lasting wrong step, as before. |
| A count and a boot number that only differs | A late packet of an earlier boot would pass for a new boot. |
| A count that the library makes up for old sources | It would have to come from the timestamps or the arrivals, so it knows nothing new. |
| **A count, a rising boot number, and one rival that must be nearer to the host's clock** | Chosen. `ring/link_clock.h` has the five rules. |

A model of these rules came first. It kept no wrong sample in 2,000,000 stories where only the board or only the host steps, and its oracle caught 13 weakened rules, the middle three rows among them.
Its stories and oracle are now `tests/unit/link/link_stories_test.cpp`, and run against the real sorter, writer and ring, with up to 100 ppm of drift. CI plays 8,000. Another 400,000 (`--gtest_random_seed` 1 to 50) broke nothing.

The price is a new packet and a new `write`, and a lasting wrong step is a gap until somebody acts. Before, it was believed after a second.

## What the model lacked

- **Reading two clocks.** A thread that is held up for 25 ms between them sees a step of the host's clock. A rival that is 50 ms off and has all its votes would be believed at that one packet. So `HostTime::now()` reads again,
  and a time of day no longer converts to a `HostTime`, which read the steady clock whenever the conversion happened. This was found by reading.
- **The kernel's time of arrival** is a time of day, and can be too early after a step. Too early an arrival raises the pace for good, so the pace uses the time of reading. Only the tests for being ahead use the kernel's.
- **Drift.** The pace is stored against a steady clock that runs 100 ppm slow, so it sinks with no further state. The cost: a step ahead by X under a delay of X is believed once the delay has lasted 5,000 X.
- **Killed writers.** There are two tracks, and one store says which is trusted.
- **Simulated links** take their time from the host, so a proof would show nothing, and a host clock that runs slow would begin a new one for ever. Their new boots need no votes, and leave a gap only where they go back.
  A `clock_jump` is judged like any step.
- **Every boot drops 0.2 s.** Counted as misstamped, each start would have raised a critical alarm, so they are `samples_unproven`. Keeping them until the proof is over would be as safe, but takes 40 MB for each link at the full rate,
  and a copy in the ring writer.

## `pluck trust`

The readout node stores a deadline in the rings. The writer then forgets both tracks, and until the deadline a first offset may also be ahead, by up to the buffer. So one rule serves a step, a drift, a lower boot number and a count that began again.
To believe the present rival instead would have missed the last two, whose packets never become one. Refusing any lead over 100 ms was considered, but the link may be the one that is right.

## Found by a model that wrote none of the code

- A first offset may lag, so a board whose clock went back while there were no rings still gave a second complete record of a window ([32](bugs/032-same-window-differs.md)). Recorded times that a link brings to new rings now count as repeated.
  To go by the link's first timestamp alone would also mark links that merely start before their readout node, so the writer notes how late that timestamp was.
- Two boards with one address, number and count were mixed once `RivalWatch` was gone. A packet that contradicts the ring now leaves a gap. The first version compared only packets that were wholly passed.
  The second still mixed them where one board's packet filled the other's hole. So while contradictions go on, no two packets adjoin. To drop all would hide the contradictions, and a lone one should not cost a second.
- A change of sender cleared both tracks. A board that had stepped 0.3 s back then only had to come from another port, and passed for a link that lags. Now the tracks stay if the same board goes on with its count.
- A boot that was 150 ms ahead was believed if its first packets had waited for a paused link process. The kernel's time of arrival now counts against it.

## IP fragments

No unprivileged process can keep the kernel's 4 MB from filling ([244](bugs/244-fragments-on-an-untuned-host.md)), and reassembling them in Pluck would need a raw socket. A warning left a setup that works until the first losses, in a run.
So a host whose settings cannot hold `ipfrag_time` of its links refuses fragments from the first. Every board must change for version 3 anyway.

## What else went

`HoleChain` kept an outside source's holes inside its samples, only so that sources of earlier releases could share the rings. Those are refused now, so all real links use the second word of a stamp.
