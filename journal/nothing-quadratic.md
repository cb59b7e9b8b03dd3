#Nothing quadratic in the hosts

## The problem

When 600 loopback hosts started at once there were 1.3 million sockets and 29 takeovers. On 200 real hosts, the first status had an alarm for a healthy cluster. An idle leader of 600 hosts took 0.4 cores.

| Cause | Now |
|---|---|
| Every builder dialled every readout node that any builder missed | Each tries a stretch of 16 or more. Every node is still tried by its neighbours and by about 16 others. |
| A builder went past each storage host that took no packs, and so dialled all of them ten times a second until there was a leader | It keeps trying 24, and the others in turn |
| Every storage node greeted all others at once | It greets 32 strangers at a time, and hangs up on each as soon as both know all that they must |
| Each host's `up` polled all nodes | It asks its own, the trigger nodes and etcd |
| A Keep that once went through a builder raised an alarm | The detour must outlast the time that a connection may take |
| Each storage node's answer voided a sum over all of them | Only an answer that differs much does |

## Two failures that were not this change's

It stayed off the main line for a while, because two trials of the simulator failed with it. Both had only been given other dice.

- `ARetryThatIsSought…` failed on 2 seeds of 100, and on none of 100 without the change. That looked like a cause, and was chance: on a later commit seed 72 failed with it, and seed 62 without.
  See [bug 510](bugs/510-a-scenario-waits-for-luck.md).
- Seed 111 had gaps with no excuse. A link started in the instant in which its slow clock was set right, and had read the slow one. So its simulated fault came 0.18 s sooner than the checker thought.

The new dice then found a fault in the product. With all three trigger nodes stuttering alike, the leader handed over, since it "cannot run for 128% of the time". A shard that woke just after the sequencer had its halt counted with the next one.

## The question for a borrowed machine

600 hosts are 3,000 processes, which would starve all other work on the machine in use. **Do sockets and processor time grow in proportion to the hosts?** One quiet machine of 32 cores answers that.

Each host had a copy of the folder, 600 modules were striped at one sample a millisecond, and the control hosts had four cores of their own. These are single runs.

| Hosts | All ready, s | Copies counted, s | Most sockets | Takeovers, alarms | CPU-seconds until 5 s later: storage, builders | Idle cores: storage, builders, readout, trigger | `status`, s |
|---|---|---|---|---|---|---|---|
| 150 | 3.2 | 5.7 | 32,000 | 0, 0 | 32, 9 | 1.0, 0.5, 0.3, 0.3 | 0.1 |
| 300 | 6.7 | 10.7 | 75,000 | 0, 0 | 126, 38 | 2.3, 1.1, 0.5, 0.3 | 0.2 |
| 600 | 25.5 | 84 | 181,000 | 0, 0 | 754, 349 | 6.4, 2.6, 1.2, 0.7 | 0.4 |

The simulated links took another 4 to 9 cores. With one folder for all, 150 hosts had 141,000 sockets before these changes and 39,000 after.

## What is still quadratic

- **The greetings, in their sum.** Every storage node greets every other once, so the processor time of a start grows with the square. It is about a second for each of 600 hosts. Only a greeting shows that two nodes share no blob,
  and without that one silent node would make the count of single copies unknown.
- Ten times a second, a storage node and a builder look at their entry for every storage node. For each host that is 10 ms a second with 150 hosts, and 15 with 600, all else included.
- When all disks are full, every builder connects to every storage node. Counting full hosts as failures sent packs to the control hosts while two far ones had room, which a test forbids.
- Hosts that share one folder start one after another, and each reads a configuration of all. 600 took 150 s, in which builders spent 8 cores on dialling absent ones, and the starved machine then raised an alarm for a hanging write.
