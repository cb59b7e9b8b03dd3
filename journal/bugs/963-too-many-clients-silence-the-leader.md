# More clients than descriptors silence the leader

Status: open

**Found by** a model that wrote none of the code, testing the edges of the stated limits.

**How it showed.** Under a limit of 1,024 open files, 1,300 submitters were opened. They were not turned away, and the leader stopped answering commands.

**Likely cause.** Only connections without credentials are bounded (`net/strangers.cpp`). Clients may take every descriptor, and the leader can then accept or dial nobody.

**Fix.** Not tried yet.

**Test.** `test_status_answers_beside_more_clients_than_the_leader_has_descriptors` in `test_nodes_work_under_the_limits_that_they_accept.py` is expected to fail.
