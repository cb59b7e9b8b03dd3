# The wide window

## The problem

At 972fa891 the full detector missed its brief on 150 machines: at 20 kHz the p99 was 0.9 and 2.3 s, while the median host was 87% idle. Other builders pull a relieved host's parts, and bulk ones
got 48 KiB in each time of a reply. That was the fixed cap which had cured [bug 121](bugs/121-cap-overflows-shallow-queues.md). A `credit_bytes` of 4 MiB cured the waits, and brought the incast back.
Small triggers' parts went round the cap altogether, so two relieved hosts could overflow a queue.

## The design

Incast takes several senders. So all sources but one share the cap of 128 KiB as before, and one at a time may owe more. It keeps its turn until it has answered or is disconnected.

| Rule | Without it |
|---|---|
| The window and the cap together are twice the most that came in 5 ms | Behind a slow port, one fast source overflows the queue by itself, and small triggers wait behind it |
| Nobody else is asked while the holder's replies fill the port | The others' 128 KiB are lent again and again, and each round stays in the queue |
| A source is trusted with what it delivers in 200 ms | A source behind a narrow uplink gets a window that it cannot answer before it is overdue, again and again |
| A builder that takes parts over has at least 1 MiB | It pulls only from sick hosts, and takes their slowness for its port's |

The first three have mutations. A later check found [1500](bugs/1500-a-relieved-host-is-disconnected-for-waiting-its-turn.md), [1501](bugs/1501-a-narrow-source-is-trusted-with-too-much.md) and [what small triggers pay](bugs/1502-small-triggers-wait-for-the-wide-window.md).

## What was tried

- **TCP's receive window as the credit,** as storage nodes use it. Not built: a window cannot be taken back once it is offered, and it is useless with packets of 60 kB.
- **Pacing requests at the port's measured rate.** Not built. It is TCP's own job, and 24 variants had failed before.
- **The pause followed the size of the last reply.** A part's last request is small, so the pause ended early, and the model's queue reached 336 kB of 256. The first guess was that the holder's first replies, which come out of the cap,
  started no pause. That was true, and mending it changed no figure. The pause now follows the largest request of the turn.
- **A burst of 5 ms on any path.** TCP with BBR spreads a window over a round trip, so by reasoning the window would have shut on a path of 20 ms. It would also never have opened beyond 5 ms. A burst is now at least two round trips.
- **A window that could shrink to 128 KiB on every builder.** A slow source leaves that behind, and by arithmetic bulk work can never show from there that there is room for more. The trials on 20 machines still had that rule.
  It was found as a wrong guess at why the test below took up to 4.8 s in one run of four on an overloaded machine, for the test went on failing without it. `ss` then showed TCP itself as the limit, at 19 Mbit/s: the program that plays the long cable
  waited for a processor nine times as long as it ran, and BBR took that for a narrow path. It now has real-time priority. The test's load and limit did not change.

## On one machine

`test_taken_over_parts.py` pulls 16 MB from a host that is 20 ms away and runs for 10 ms in 40. The trigger waits 18.9 s with 972fa891, and the test allows 2.5.

In the model of `fetcher_test.cpp`, with ports of equal speed and samples that do not shrink, a builder on a machine of its own carries 53 MB/s at 3 ms in every class, and up to nine relieved hosts that answer together fit 256 kB.
Sources of unlimited speed overflow nothing at a port of up to 22 MB/s, unless the builder takes parts over: it then lets one source queue 1 MiB. **A source that is much faster than a fast port is left to TCP,** and can lose packets as any lone connection can. That was not measured.

## On 20 data machines

The question was whether the window does as well as 4 MiB where two relieved hosts of one group have to take turns. One machine cannot show that, since it has neither the ports nor the path.

They had 8 cores, 20 links of 200 MB/s each, a round trip of 1.9 ms and ports of 222 MB/s. Beside the machines that were sick anyway, two hosts of one group and one of the other were made to stutter:
builder and storage ran 20 ms in 80, and the readout node 6 in 21, at random. A patched build changed its rule between trials of 8 s of `mixed`. They were not verified. Waits are p50 / p99 in ms.

| Rule | 45 MB/s a host: small | All modules | 66 MB/s, three trials: small | All modules, p99 |
|---|---|---|---|---|
| As in 972fa891 | 69 / 232 | 87 / **687** | 92 / 236, 85 / 204, 114 / 287 | **1,433, 1,411, 1,493** |
| **The wide window** | 84 / 204 | 92 / 168 | 113 / 257, 127 / 279, 156 / 327 | 264, 259, 410 |
| A cap of 4 MiB | 69 / 235 | 73 / 277 | 88 / 213, 105 / 247, 166 / 1,778 | 250, 285, 1,453 |
| The window for bulk, and no cap for small triggers | 67 / 197 | 73 / 279 | 98 / 252, 193 / 510, 107 / 289 | 207, 526, 301 |

The window cures the tail as 4 MiB does. **It costs 15 to 25 ms of the median where two hosts of a group stutter,** since their stutters add up and no longer overlap. The two rules that avoid that let both hosts answer at once, which overflows a shallow queue, so the window stays.
The cost could go without that risk, if each builder pulled from only one of a group's relieved hosts and handed the other's part to a colleague. That is not built.

## The question for 150 machines

Does the full detector now hold 20 and 80 kHz with default settings, and where does its time go? No smaller cluster has its tail, which is that of the sickest among 150. [The answer](where-the-time-goes.md) is no, and the cap is no longer the cause.
