# `verify` says that packs have only one good copy when it cannot reach the other

Status: fixed

**Found by** a model that wrote none of the code, checking a record of clients' requests.

**How it showed.** On a host that was cut from one data host, `verify` said that hundreds of packs have "only one good copy". They had two. Failing is right, but the stated cause is not.

**Cause.** The audit counts the copies that it could read, and does not tell a node that lacks a copy from one that did not answer.

**Fix.** A check of copies now also gives the nodes in service that did not answer. `verify` names them, says that the copies
could not be checked, and still fails. `explain` names them too.

**Test.** `test_true_reasons.py::test_verify_does_not_deny_a_copy_that_it_cannot_reach`.

**Cost.** None.
