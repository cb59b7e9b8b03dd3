# A C++ client's `status()` calls a healthy cluster dead

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** After a restart with one more builder, a `Client` still read runs, but its `status()` had no leader and every node silent, for good.

**Cause.** `status()` has connections of its own, and only the client's others followed the cluster's list of nodes.

**Fix.** They follow it too, once a trigger node has let the client in. Before that, a refusal means that the client's file is wrong, and is reported. The likely fix, to poll with the new list, was not enough: callers look nodes up in the configuration that they gave, in which the numbers mean other nodes. So the status is numbered as in that one, and `added` has the new nodes by name.

**Cost.** Reasoned: the first call after the change takes one refused round, of 0.75 s, longer.

**Test.** `test_a_cpp_clients_status_outlives_another_number_of_builders` in `test_clients_do_as_they_are_asked.py`. It now also checks which nodes answer.
