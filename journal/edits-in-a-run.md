# An edited file after `down --keep-run`

## The problem

A host that restarts with an edited file and finds no leader must not take the edit if a readout host still holds accepted triggers' samples under the old one.
Each host judged that by probing the others: who refuses a connection, which readout hosts have taken the file, and whether to give way or go back afterwards.
Each rule came from a bug in the one before, and bug 335's fix still left hosts split, with no leader, when the edit moved storage folders.

## Options

All were compared on paper.

| Option | Verdict |
|---|---|
| Go on negotiating | Hosts judge at different moments, so some split always remains. |
| Keep the old file in silence while the run may be open | A host that left a run, which the others then ended, starts alone with the old file. Nothing says why there is no leader. |
| **Refuse, and say what to do** | Chosen. No host takes an edit on a guess, and nothing changes sides later unless a leader says so. |

The refusal comes last. A leader's word settles the matter, and so does a node that is heard to run with the old file, as when the servers reboot beside a running readout host.
It exits with 1 and not 2, so that systemd tries again until one of those answers.

The design had it refuse whenever the note shows an open run. Two exceptions are needed. A paused run has no unsaved trigger once `down` has succeeded, and the manual adds a
storage node that way. And a plain `down` must count as the operator's word even if it found no leader, or a run that a power cut left open could never get a dead host's new address.

## Cost

- Hosts that all reboot in a run with an edited file now wait for an operator. Before, they mostly agreed by themselves.
- With no run open, a host that is silent while all others take an edit is shut out until its own `down` and `up`. Before, the others waited or went back. No sample is at stake.
- A storage host that takes an edit after a plain `down` without a leader, while the others keep the old file, no longer goes back by itself.
