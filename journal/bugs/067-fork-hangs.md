# A forked Python process hung if another thread was making the first call

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A child that was forked within milliseconds of another thread's first call never returned from its own.

**Cause.** OpenSSL fills its store of algorithms under a global lock at the first HMAC. The fork copied that lock while it was held.

**Fix.** The handshake computes its proofs under a mutex that `pthread_atfork` takes, so a fork waits for them. That covers C++ programs too.

**Test.** `test_client_edges.py::test_a_child_that_is_forked_during_the_first_call_can_call_too`. It cannot hold the lock from outside, so it forks 400 times at varying moments.

**Cost.** Reasoned: the threads of one process compute their proofs in turn, for some microseconds each.
