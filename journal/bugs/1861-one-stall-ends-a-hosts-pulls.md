# One stall ends a slow host's pulls for the rest of its spell

Status: open

**Found by** a model that wrote none of the code, reading `Relief`. It was not reproduced.

**How it would show.** A host's builder is slow, so that its own parts take 150 ms and pulled ones 20. Then one pull takes 1.6 s, because that host or a stand-in halts. The host makes its own parts again until its spell ends, up to 32 s later, and every job of its group waits 150 ms. Nothing is lost.

**Cause.** `pulled_time` moves an eighth of the way to each pulled part's time, so one such part takes it past 200 ms. The host is then spared, and only pulls could lower the average. Those still under way may do so, but at a low rate there are none.

**A possible fix.** Count a pull as at most twice the bound, so that only a series of slow ones passes it. Or let the average fall while the host is spared.
