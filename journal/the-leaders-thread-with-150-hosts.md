# The leader's thread with 150 hosts

On 150 machines (striped `full`, `mixed`) the leader's main thread was 81% busy at about 60 kHz: 13 µs a trigger, against
0.8 µs on one machine. Intake also stalled for 92 to 150 ms when a dead host's triggers were let go.

## Where the time went

153 hosts on the loopback addresses of one overloaded machine (1 channel, 10,240 ns, 30 kHz, GCC -O2) cost the thread
15 µs a trigger. `perf` showed, before any change:

| Share | What |
|---|---|
| 27% | Writing to sockets. 12 of those points are the waking of local receivers, which real hosts do not cost. |
| 19% | Making Keeps, of which 11 points were listing claims |
| 14% | Reading sockets, and handling what came |
| 11% | Putting records into pages, and encoding those |
| 8% | Judging and accepting |

Loops over all builders or storage nodes, and the window counts of each trigger's ten nodes, were suspected and hardly showed.

## Changes

Instructions are callgrind's count within the timed steps of `bench-sequencing --host-speed 300 --rate 60000 --seconds 1 --seed 1`,
built with Clang -O1, for each saved trigger. They leave out sockets and the planner's thread.

| Change | Instructions | Gain |
|---|---|---|
| None | 22,610 | |
| A module's claims are listed once for its ten nodes | 15,250 | 33% |
| Empty leaves of the window count are reused, and not summed up | 13,990 | 8% |
| A record's lists are inline, and a page's tables start at the last page's size | 13,640 | 2% |

The last figure also includes the change below, and other work that was merged meanwhile.

## The stall

`--lose-host --seconds 14` shows long steps, and the code shows why intake stops. The held-up triggers' records took the planner's whole budget for round after round. New
triggers stayed unplanned, the planner counted as behind, and so the leader took no decisions. They now get a quarter of a round on
top, which a unit test checks. A pack is also charged 8 units instead of 1, since it is the leader's thread that puts it into a page.

The longest step of that run was 86 ms before and 77 ms after, which is within that machine's noise. It is made of a round's
records and of Keeps that list seconds of claims. Intake also still waits while committed triggers are released. The stall was
not measured again on real machines.

## What remains

Of the 13,640 instructions, Keeps are 33% (listing 11, summing up the changed windows and spreading the changes 10, and most of the
rest encoding for each node), decisions 20%, the planner's results 12%, pages 10%, handing out jobs 10% and releasing 6%.

Not tried:

- **A longer interval between jobs under load.** Jobs and their reports are over half of the leader's messages, and the number of packs
  in the log follows them. 10 ms instead of 5 would halve both, and add 2.5 ms to the mean wait.
- **Sparing the `epoll_ctl` that Asio makes after each read.**
