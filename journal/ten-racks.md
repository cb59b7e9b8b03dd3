# Ten racks

## The question for more machines

On 32 cores, real data hosts fill the machine from about 60 on, and the leader's threads then [wait for a core](the-sharded-leader-on-a-quiet-machine.md) for a quarter of their time.
So one machine cannot say **what limits 200 real hosts: the sequencer, the shards or the data hosts, and at what rate.**

The smallest cluster that answers it has 14 machines: ten of 8 cores with 20 hosts each, three control machines and a client.

The first answer was the sequencer, at 160 kHz, with the data machines two thirds busy at any rate. That left a second question: **where does the limit go once the sequencer is quicker, and do fewer jobs help?**

The last question: **does the finished code hold 200 kHz each time, what does the release hold in turn, and what does a lost rack cost?**
