"""Until a corrected clock reaches the time of a salvage, any decision may be one of the lost pages'."""

from checker.detector import SECOND
from harness.client import decision
from harness.histories import SMALL, TWO, cut_power
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually, now, sleep_until
from test_clocks import skewed
from test_salvage import is_called_lost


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


@open_bug(339, "fresh decisions end in `unknown` instead of their refusal")
def test_a_fresh_decision_is_refused_with_its_reason(running):
    cluster = running(**SMALL)
    salvage_ahead_and_correct_the_clocks(cluster, 3600)
    (outcome,) = cluster.submit(decision("fresh"), timeout=30)
    assert outcome.result == "no_run" or "lost" in outcome.events[-1].get("detail", "")
    with known_bug():
        assert outcome.result == "no_run"
