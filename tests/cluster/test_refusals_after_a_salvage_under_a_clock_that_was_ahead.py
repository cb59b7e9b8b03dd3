"""Until a corrected clock reaches the time of a salvage, any decision may be one of the lost pages'."""

from checker.detector import SECOND
from harness.client import decision
from harness.clocks import skewed
from harness.histories import SMALL, TWO, cut_power
from harness.holes import is_called_lost
from harness.waiting import eventually, now, sleep_until


def boot(cluster, ahead_s):
    for name in cluster.nodes():
        is_ahead = name.startswith(("link", "readout", "trigger"))
        cluster.start(name, env=skewed(ahead_s) if is_ahead else None)


def salvage_ahead_and_correct_the_clocks(cluster, ahead_s):
    cut_power(cluster)
    cluster.wipe(*TWO)
    boot(cluster, ahead_s)
    eventually(lambda: "log_end_unknown" in cluster.pluck("status", "--json", expect=None).stdout, "a doubt")
    cluster.pluck("salvage", "--yes")
    cluster.wait_until_healthy()
    cluster.start_run()
    cluster.stop_run()
    cut_power(cluster)
    cluster.up()


def test_a_retry_of_what_the_lost_pages_had_is_not_refused(configured):
    ahead_s = 30
    cluster = configured(**SMALL)
    boot(cluster, ahead_s)
    cluster.wait_until_healthy()
    cluster.start_run()
    cluster.kill("storage-2")
    lost = decision("lost", now() + ahead_s * SECOND)
    (outcome,) = cluster.submit(lost, env=skewed(ahead_s))
    assert outcome.result == "saved"
    salvage_ahead_and_correct_the_clocks(cluster, ahead_s)
    sleep_until(lost["t"])  # Now it looks like a fresh decision.
    assert is_called_lost(cluster, lost)


def test_a_fresh_decision_ends_in_unknown_instead_of_a_refusal_and_is_saved_if_it_can_be(running):
    cluster = running(**SMALL)
    salvage_ahead_and_correct_the_clocks(cluster, 3600)
    assert is_called_lost(cluster, decision("without a run"))
    cluster.start_run()
    assert cluster.results(decision("in a run")) == ["saved"]
