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
