# Measuring the leader with many hosts

## The problem

The leader's sequencing thread limits a detector of 600 modules. The only figures for that thread came from `perf` on the leader's own
machine, or from `bench-sequencing`, which has no sockets. Starting 200 hosts took a script that was written anew each time.

## Where the threads' times come from

| Option | Verdict |
|---|---|
| The script reads `/proc` of the leader | It works on one machine only. On several it needs a process on each control host, and some way to tell that one when the load begins and how many decisions it had. |
| The script divides by two readings of `pluck status` | A status dials every node, 800 of them, in the middle of the load that it is to measure. |
| **Each node reads its own `schedstat` when the benchmark asks for its network counts** | Chosen. The benchmark already asks just before and after the load, from any machine, and knows the count of decisions. It covers standbys and data hosts too, and gives the time that a thread waited for a core, which tells a slow machine from a slow program. |

The monitor asks for the same counts every second, so the threads are read only on request. The price is that nodes of bae1f6b report no threads.
Their rates and waits can still be measured, also with the newer program as the client.

## The benchmark that never ended

With a tenth of the hosts cut off, `pluck bench` gave no figures and ignored SIGTERM. My first guess was `verify`, waiting for each pack in turn. Two
trials with 4 of 20 and 20 of 40 hosts frozen ended in 29 and 43 s, so that was wrong: readers give a silent node up once, and not once for each pack.
What explains the deafness too is the stop of the run, which waits for as long as there is a leader, and which the signal's handler repeated. I did not
repeat the original case, but a run that is kept from stopping by frozen builders shows both signs. The benchmark now asks for the phase `stopping`, and waits 10 s
for the rest, or 5 s after a signal.

## The mixes

`gathered` and `spanning` are made from the cluster's groups, since a shard of the leader will own a block of groups. One group lies in one shard
however many there are. Groups at even distances round the list fit no block of half of them.
