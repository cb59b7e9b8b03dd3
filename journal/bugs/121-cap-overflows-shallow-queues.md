# On long paths a builder's cap overflows a shallow queue

Status: fixed

**Found by** a model that checked the promises, in the cap's model. A model that fixed bugs in storage ran it on real processes.

**How it showed.** `bench/incast.py --seconds 10 --rounds 2` has 150 readout nodes, 4 builders behind queues of 256 kB at about 75 Mbit/s, and 20 kHz. The kernel had no `netem`, so a throwaway program
on a TUN device delayed the builders' packets to the readout host. The machine was shared, at load averages of 50 to 85.

| Least round trip | Rounds | Packets dropped | Small triggers' p99 beside large ones, ms | Rounds with `busy`, of up to 7,100 triggers |
|---|---|---|---|---|
| Under 0.1 ms | 4 | 0.000% | 199 to 325 | 0 |
| 0.6 ms | 2 | 0.002 and 0.014% | 826 and 1,686 | 2 |
| 3.2 ms | 6 | 0.000 to 0.025% | 237 to 2,181 | 4 |
| 3.2 ms, `credit_bytes = 131072` | 2 | 0.000% | 625 and 1,636 | 0 |

With 30 readout nodes at 10 kHz nothing was dropped or refused on either path. Every run passed its checks, so nothing was lost or wrong, and the refusals were honest. But the brief wants incast neither to overflow a queue nor to
stall the triggers behind it, and on long paths that did not hold. It concerns only builders that fetch from other hosts. The full detector on real machines was not measured again.

**Cause.** From a round trip of 0.25 ms on, the cap grows while replies take under 40 ms. It thus fills the port's queue, and learns its size by overflowing it.

**Reduced, in the model only.** Bursts on a fast path and uneven replies still overflow the queue, and no real path was measured again. The cap has only the bytes that were measured to be outside the queue, and 64 KiB more. [The entry](../a-cap-that-measures-the-path.md) has the figures, and the limit that stays. An earlier try was to stop growing once even the quickest of the latest replies has waited 10 ms. It passed the model's tests, and cut the connections' smoothed round trip from about 44 to 19 ms. Nothing was refused in four rounds.
But one round still dropped 0.026%, and side by side with the old program its p99 was 1,040 and 1,367 ms, against 237 and 1,443. That shows no gain beyond the machine's noise, so it was not kept. It needs a quiet machine.

**Tried since, in the model: a ramp after each lull.** Only 32, 64 or 128 KiB could be asked for beyond what was flowing, and each reply added from an eighth to all of its size to that. The twelve variants lost 8 to 40 replies
in the bursts of the last test below, against 111. The best was 128 KiB and an eighth, which passed all other tests of the cap. None lost nothing. It was not kept, since every burst on every real path would start slowly, and that was not measured.

**Tried next, in the model: pacing.** Requests were spread over the time of a reply, after a lull or always, in 24 variants. Those that kept the throughput lost 9 to 28 replies in those bursts, and 23 to 57 with uneven replies at a full port.
Those that lost none in the bursts pulled at most 83 of 300 MB/s on a long path with a deep queue.

**Fix.** A receiver cannot know which sources will answer together, so only a bound that fits the queue prevents an overflow. The default cap is now 128 KiB on every network, and the code that measured the path is gone.
Large triggers may use all of it while their replies take little more than two round trips.

**Test.** `Cap.LosesNothingInBurstsOnAFastLongPath` at its first limits, and `Cap.UnevenRepliesOnALongPathOverflowNothing`, which had allowed one loss in a thousand. The tests that the default fills a long path are gone with that rule. No real long path was measured again.

**Cost.** A builder that fetches from other hosts gets 128 KiB in each time of a reply: in the model 42 MB/s at 3 ms, and 26 at 5 ms, where it got up to 299. Such a cap [once refused 18 to 68%](../slow-hosts-and-hot-regions.md#machines-of-their-own) at 20 kHz.
Those clusters need a builder on each readout host, as the profiles have, or a `credit_bytes` that suits their switch. Small triggers' parts that a builder takes over from a dead one stay outside the cap.

That cost made the full detector miss its rate, and [the wide window](../the-wide-window.md) has since removed it.
