# The self-trigger

## The problem

[Finders](hits.md) gave hits, and only a program of the user's could turn them into records. Such a program had no way to give each cluster exactly one record through a finder's death, or to say how long it had been blind.
The target was 10 million hits a second, a decision 100 ms after the pulse, 99% of pulses of ten times the noise, and under one false cluster in 100.

Keys that follow from the data remove doubles only if both self-triggers find the *same* cluster. One that lacks a finder's hits, has another `gap`, or started later, finds another first hit, and so another key.

## The choices

These were made on paper, and only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How two agree to skip a finder | Terms for each stretch of time, logged 1.5 s ahead | Log the skip when it is needed | The other may have the finder, and have submitted beyond that time already. Only a limit that neither passes makes a later change safe. |
| | | Log each stretch before its decisions | A commit on every decision's path, and 100 pages a second |
| | | No log: always withhold what touches a silent finder | It is safe, but with striped modules it blinds the whole detector for as long as a host is out. It is kept for the time that the terms already cover. |
| Where settings come from | The leader copies them into the terms | Each node's own file | During `apply` the two files differ. |
| What a cluster is | Touching cells of one module and one `gap` | Hits within `gap` of each other, exactly | A cell's sums need no order among equal times, and a row needs only the row before. The price is that hits up to two gaps apart may join. |
| Endless activity | Cut at a period's end if it touches the period before | Cut 20 ms after its first hit | Each cut would depend on the last, back to a start that a successor cannot see. |
| | | Cut everything at each period | It splits a quarter of all tracks of 5 ms. |
| A screaming channel | Its own count in each whole second, and the second before | The finder's mask alone | That lets 7,812 hits a second through, each of which would be a record. |
| Faking a burst | A channel counts once, and a link for half | Counting clusters | A channel just under the limit gives 1,000 clusters in 10 s. |
| A burst's key | The leader logs the first that is proposed | Let it follow from the data | It depends on 10 s of all modules, so any doubt anywhere would withhold it. |
| Live time | They vouch for time, and the leader counts all else as dead | They report dead time | A dead self-trigger reports nothing. The price is up to 0.5 s at each run's end. |
| How long to wait for a finder | Three quarters of the buffer | `link_wait_s` | Waiting loses nothing until the others' samples are overwritten. |

## What was measured

`bench/self_triggering.py PLUCK WAVEFORMS` ran on an Intel machine of 32 cores with a load of 110 to 200, so its times give only a direction. The files are MicroBooNE's, as for the finder.

### Pulses and false clusters

Each file is sent over UDP, with pulses about six samples wide, at 100 Hz a channel. Their height is ten times their own channel's noise. They avoid the file's own activity, so that no other record can pass for theirs.
The wires' noise ranges from 1 to 285 counts, so no single threshold can do this. That is why `hits.times_noise` was added.

| File, with `times_noise = 6.5` and `min_samples = 3` | Found, of 2,131 | False clusters | Distinct places of those in the file |
|---|---|---|---|
| Some very noisy wires | 99.44% | 3.0% | 2 |
| Chirping and misconfigured wires | 99.01% | 19% | 14 |
| Quiet wires | 99.01% | 5.4% | 5 |

So the first part is just met, with settings that were chosen on these same files, and **the false clusters are missed**.
A cluster counts as false if it has neither an added pulse nor one of the file's own of ten times the noise. The files last 4.8 ms, have several real tracks each, and are repeated, so the same few places count again and again.
They reach up to 9.9 times the noise. Some are probably small real deposits, which no threshold can tell from a pulse of ten. The files have no truth that would settle it.

| `times_noise`, `min_samples`, with 819 pulses a file | Found | False |
|---|---|---|
| 7, 2 | 98.3, 98.4, 99.5 | 0.0, 18, 4.9 |
| 6.5, 3 | 99.4, 98.8, 99.4 | 3.0, 19, 5.6 |
| 6, 3 | 100, 98.8, 99.9 | 4.2, 22, 7.6 |
| 6.5, 3, with the first estimate of the noise | 99.0, 99.4, 97.9 | 0.0, 21, 2.3 |
| 7.5, 1, likewise | 98.3, 99.0, 97.2 | 0.0, 20, 5.7 |

The first estimate let each block count as up to twice the noise so far. A track of 1,100 samples then raised its wires' thresholds for long enough to hide pulses, and some false clusters too. Now a block counts as within a quarter.

### Speed

On `deep`, five finders search 10 GB/s of the 64 quietest wires at a low threshold, with 100 simulated tracks a second.
Finders run in the idle class, and on that machine got next to nothing: the live time said 0.4%. For these rows they were given normal priority by hand.

| Trial | Million hits a second | A self-trigger's cores | Live | From pulse to decision, ms: p50, p99 |
|---|---|---|---|---|
| Tracks, chosen by charge | 1.1 | 0.08 | 100% | 18, 31 |
| The same, three times | 12.4; 11.2; 11.9 | 0.43; 0.39; 0.43 | 99%; 86%; 100% | 535, 695; 523, 1,139; 1,200, 1,269 |
| Every hit clustered, three times | 12.2; 12.4; 12.2 | 0.57; 0.51; 0.68 | 100%; 62%; 100% | |

A self-trigger thus takes about 35 ns for a hit that it drops, and 40 to 55 for one that it clusters, so one core has room for nearly twice the target.
That machine did not show the 100 ms at that rate. In the third run the finders' own lag was 0.7 to 1.3 s, which is nearly all of the delay. Each took 0.66 cores on an overloaded machine.

### On a quiet machine

The same script ran c728da63 twice, on quiet virtual machines of 32 cores (AMD EPYC), with the finders at their usual priority. The live time was 100% in every trial.

| Trial | Million hits a second | Cores of a self-trigger | Of a finder | From pulse to decision, ms: p50, p99 | To its saved record |
|---|---|---|---|---|---|
| Tracks, chosen by charge | 12.3; 12.3 | 0.48; 0.51 | 0.74; 0.78 | 21, 29; 22, 30 | 28, 42; 28, 41 |
| Every hit clustered | 12.2; 12.3 | 0.75; 0.75 | 0.73; 0.76 | | |

**So the rate and the 100 ms are met.** A hit that is clustered takes 61 ns there, so one core has room for about 16 million a second.
In the three files it found 99.39, 99.01 and 99.01% of the pulses, and then 99.39, 99.06 and 98.97%, which is one pulse short. False clusters were 2.9, 19 and 5.4%, and then 2.9, 19 and 5.5%.

## Tests

The simulator runs real finders, self-triggers and leaders. Its checker takes the slices off the network, clusters them by the plain rule, and requires each decision to be one of those clusters, and each cluster without a record to lie in dead time. 400 random seeds passed.
One mutation survived at first: vouching for clusters that have no answer yet. A note follows its decisions on one connection, so only a refusal that comes late shows it. It has a scenario now.

## Not done

- A finder whose clock goes back covers some times twice, and a follower that starts then gets the second cover. So a self-trigger that starts just then can differ from the other. No test moves a clock under the self-trigger.
- Noise that a link's channels share is not subtracted. Its spikes reach eight times the noise, for one or two samples, which is what `min_samples` is for.
- A late finder delays all modules' decisions, and not just its neighbours'.
- What finders cost ordinary triggers is still untraced.
