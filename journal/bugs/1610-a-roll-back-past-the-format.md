# 1610: `pluck restart` took a cluster of format 6 back to 972fa891

A model that wrote none of the code followed the manual's roll-back on a cluster that had begun with this release, and so had format 6 without the key. The earlier `pluck up` succeeded, and `pluck status` said to run `pluck restart`. On a control host that halted at a standby which could not read the log. On a data host it succeeded, and left a builder, a storage node and a readout node of 972fa891 in a cluster that no test runs them in. We saw no record suffer in a few seconds of load.

No node now makes way for a program that lacks the cluster's format. A program's file has a mark for each format above 5 that it knows, and the node looks for it. Running the other program to ask it was rejected, since nodes would have to start and reap children for a status.
The first remedy was a lock that the supervisor held for each format. That missed `pluck-node@` units, which have no supervisor.

Still unguarded: a node that crashes after the earlier release was installed, and is started with that by its unit or the earlier supervisor.
