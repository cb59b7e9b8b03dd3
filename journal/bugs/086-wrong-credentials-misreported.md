# With wrong credentials, `retire` and `apply` gave a false cause

Status: fixed

**Found by** a model that wrote none of the code, testing monitoring and access.

**How it showed.** Against a healthy cluster `retire` said that no node answers, `apply` said after 11 s that no leader
had answered, and `salvage` took 31 s to name the cause.

**Cause.** They took a refusal for silence.

**Fix.** `retire` and `apply` fail with the refusal if nodes refuse them and none answers. A word that is repeated to
the nodes of one role, as by `salvage` and `reinstate`, ends as soon as most of them refuse it.

**Test.** `tests/cluster/test_wrong_credentials.py`.

**Cost.** Reasoned: `retire` asks for the status once more.
