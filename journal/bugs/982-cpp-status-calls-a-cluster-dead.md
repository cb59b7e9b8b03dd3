# A C++ client's `status()` calls a healthy cluster dead

Status: open

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** After a restart with one more builder, a `Client` still read runs, but its `status()` had no leader and every node silent, for good.

**Likely cause.** `Client::poll` uses `config_`, and not `nodes_.config()`, which follows the cluster.

**Fix.** Not tried yet.

**Test.** `test_a_cpp_clients_status_outlives_another_number_of_builders` in `test_clients_do_as_they_are_asked.py` is expected to fail.
