# A leader whose host loses many packets holds triggers up for seconds

Status: open

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** With 20% of packets lost both ways on the leader's host for 5.5 s, 9 of 18 trials had a wait of 2 s or more. The longest was 5.11 s, and two trials had `busy`
refusals. No record had a gap. The longest waits at 5% and 10% were 0.72 s and 1.58 s, in 8 trials each. The machine was busy. Two other long waits of the project's record did not
recur: a leader that was cut off cost at most 1.08 s in 10 trials, and a given-up host after a takeover at most 1.27 s in 9.

**Cause.** Not traced. Probably the leader reaches etcd often enough to stay in office, while TCP's retransmissions delay each of its other exchanges.

**Fix.** Not tried yet. The leader would have to give way when its connections lose many packets and a standby's do not.

**Test.** `test_lossy_leader.py`, expected to fail. It is not strict, since the losses are random.
