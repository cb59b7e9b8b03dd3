# The wide window

## The question for many machines

A model and one machine show that a single source with a wide window fits a shallow queue, and keeps up with a host that stutters. They cannot show two things:

1. Does it do as well as a fixed cap of 4 MiB on machines that really are sick, where two relieved hosts of one group have to take turns? 20 data machines answer that, with the rules in turn.
2. Does the full detector then hold 20 and 80 kHz with default settings, and where does its time go? Only 150 answer that.
