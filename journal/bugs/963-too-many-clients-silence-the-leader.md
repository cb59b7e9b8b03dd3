# More clients than descriptors silence the leader

Status: fixed

**Found by** a model that wrote none of the code, testing the edges of the stated limits.

**How it showed.** Under a limit of 1,024 open files, 1,300 submitters were opened. They were not turned away, and the leader stopped answering commands.

**Cause.** Only connections without credentials were bounded (`net/strangers.cpp`). Clients could take every descriptor, and a node could then accept or dial nobody.

**Fix.** `net/seats.h`, for every role. A connection gets a seat while the process uses at most five eighths of its descriptors. Later ones are visitors, and are told so. A node that hears this answers, and stays. A new submitter (see bug 1207) takes it for a refusal, and fails with the cause once most trigger nodes refuse it. Commands and readers go on as visitors, which share an eighth, with the oldest making room.

Pushing out connections without a word was rejected on paper. Those that are left over dial again at once, and then push out `status` and other nodes as fast as each other.

**Cost.** Reasoned: under one limit a node takes about five eighths as many submitters. Near the limit, each new connection costs one `poll` of all descriptors. A submitter of an earlier release cannot be told, and is not bounded once it has sent a decision.

**Test.** Both in `test_crowds_of_clients.py`. The first is the one that was expected to fail.
