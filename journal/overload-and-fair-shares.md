# Overload, and fairness between clients

## The problem

On 88ce916, `wide` saved 300 kHz when 4 MHz was offered and nothing at 8 MHz, and a client of 2 kHz was shut out. All sessions shared one
queue, and [a refusal cost the leader's thread a fifth of an acceptance](the-leaders-thread.md#overload). Nine refusals for each acceptance
would leave about a third of the rate.

## Options

Only the last was built. The others were ruled out by arithmetic, not by measuring.

| Option | Why not |
|---|---|
| Bound the time spent on refusals, and let TCP push back | A source that does not slow down queues at the client. Its decisions age, and after one buffer length all are `too_late`. |
| Refuse whole batches on the workers | The key index would have to be shared between threads. The leader's thread would still read about 100 bytes a decision, which is 450 MB/s at 4.5 MHz. |
| Let the client refuse | Any decision may be the retry of one that another client sent (T3) |
| **A credit, and a trace of each decision beyond it** | A time and 32 bits are about 8 bytes, and one look into the slice of the key index that is in cache. One tag refuses the whole batch. |

A credit was chosen over a busy line because at ten times the rate, 10 ms of delay in a stop signal is 100 ms of work.

The price is that a decision beyond the credit is not examined, so one with an invalid selector is told `busy`.

## Measured

The machine had a load of 40 to 150 on 32 cores, and gave `pluck bench` 1.3 of them. **So 4.5 MHz was never offered to real processes.**

`bench-sequencing --rate 450000 --seed 1`, GCC -O2, without and with `--excess 9`. It has no sockets.

| On the leader's thread | No excess | Nine traces for each trigger |
|---|---|---|
| Instructions for each trigger, by callgrind | 4,864 | 5,627, or 85 for a trace |
| The same before the look-up was inlined | 4,838 | 5,703 |
| ns for each trigger before that, median and range of five | 1,471 (1,155 to 2,040) | 1,557 (1,395 to 1,882) |

That leaves 86% of the thread's highest rate by instructions, and 94% by the medians of time, which are noisy. Whether that is 90% of the sustained rate
depends on how far below the thread's limit that rate lies.

| Trial | Result |
|---|---|
| Simulator: a leader that takes 5.1 kHz is offered ten times that by two clients | 9.1 to 9.4% accepted. The longest wait for any answer was 132 ms, and the modest client's 50 ms, with no refusal. The costs are the budget's, so this tests the control loop only. |
| `wide`, 1.2 MHz asked of a generator that ran up to 6 s late, and `--modest 2000` | 142 kHz saved at the peak. The modest client had no refusal of 31,660, and a p99 of 220 ms; the whole load had 132 and 248 ms in the two seconds before the peak. |
| `wide`, 2 kHz beside the retry of 2 million old lines | p99 138 ms, against 134 alone, and no refusal. The retry took 23 s. |

## One long trigger on all modules

Beside 20 kHz of `mixed` on `wide`, where `hold_s` is 5:

| Window | Small triggers refused, of 280,000 | Their longest wait |
|---|---|---|
| 4 s | 41,841 | 10.8 s |
| 4 s, with shares waived | 0 | 0.58 s |
| 4.99 s, before the waiver; not repeated | 123,354 | 0.43 s |

The first guess was the hold area, and for 4 s it was wrong. The most popular modules of `mixed` are over their share, so their small triggers
went into the bulk class behind 4.7 GB. A window of 4.99 s does fill the hold area, until its record is committed.

## What the scenarios found

- Dead time was first spread over single reviews of 5 ms. Each stretch is logged one review longer than it is, so 90% came out as 100%. It now comes in periods of 250 ms.
- A refusal was charged to its session's budget like an acceptance, so the backlog from the start of an overload took seconds to clear.

## Left

What a client sent in full before it got its credit is refused at the old price. On the starved machine, messages stayed in the inbox for up to 5 s
at the start of an overload. Giving the credit on a prediction of the wait would shorten that, at the risk of refusing the burst that follows a takeover.
