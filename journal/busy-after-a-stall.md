# `busy` after a stall

## The problem

All trigger nodes were frozen for 3 s of a 10 s buffer, on an idle cluster at 100 Hz. All 300 decisions of that time were then refused as `busy`, those with a reserved share too.

Admission goes by ages: of the oldest uncommitted entry, of the oldest job, and of a client's queue. The leader woke, found a page that was 3 s old, and judged the 300 before
that page's commit came back. Reading the code showed more of the kind:

- Without etcd the leader refused from 2 s on, but may tell a refusal only once etcd is back, when there is room again.
- A stall of storage or of the builders refused from 2 s on, or from 1 s beside a share of a half, though it might end a moment later.
- What had gathered in a stall came at once, and could overfill a hold area that would have been empty 50 ms later.
- The time of a takeover or a freeze counted as a client's own backlog. A client with a credit turned the whole stall's decisions into traces, which are refused unseen.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| Take the stalled time out of every age | Each age needs its own correction, and it does nothing for the hold areas or for room that is not allocated |
| Never refuse for age, only for bytes | A cluster whose builders are dead would look live for 1,000 s at 100 Hz, and its busy line would stay down |
| Hold the client's queue, as the wait for allocated room does | Its later decisions have no claims meanwhile, and lose samples ([197](bugs/197-waiting-for-room-loses-samples.md)) |
| Let every refused decision wait for `max_wait_s` | An overload would be answered 2 s late, and each refusal would cost twice |
| **Put aside what finds no room, but only in a stall and for one wait after it** | One rule at the place where `busy` is said, whatever its cause |

A stall is told from an overload by progress: no page is committed, or no job finishes. One that the leader can speak in gets two waits, so 4 s by default. A longer one
still costs its decisions from the first wait on. That is a choice: the busy line must come up when storage is gone for good, and `max_wait_s` moves it.

The busy state and the dead time are left alone. Hiding them until a decision is really refused was considered. But a source that holds back while the line is up would then
lose decisions in live time. So dead time covers every refusal, as before, and some decisions of dead time are saved, as those of `leaderless` time always were.

## Wrong guesses

- The reprieve first began once nothing had moved for half a wait. A module whose hold area was really full then heard `busy` 2.8 s late, and the scenario
  `ANodeThatComesBackToAStallKeepsAllThatWasTakenWhileItWasSilent` failed. It now begins only when the stall itself turns triggers away.
- A stall was dated by its first symptom. That can be a wait for room which begins well into it, and `busy` came late. It is now dated by the earliest of them.

## Result

The first trial saves 700 of 700, where it saved 400. `test_short_stalls.py` repeats it for trigger nodes, etcd, storage and builders, the scenarios `Stalls` add
killed leaders, small hold areas and lasting stalls, and one seed in twenty has a random stall. The scenarios of overload pass unchanged.

Decisions that are put aside may get their numbers after later ones of the same client.
