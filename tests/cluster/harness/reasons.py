"""Why a trigger was refused, or lacks samples."""

from .client import decision


def explain(cluster, key):
    (explanation,) = cluster.objects("explain", "--key", key)
    return explanation


def causes(findings):
    return {finding["cause"] for finding in findings}


def losses(cluster, outcomes):
    records = [cluster.record(outcome) for outcome in outcomes]
    return {(r["key"], gap["reason"]) for r in records for f in r["fragments"] for gap in f["missing"]}


def give_up_readout_0(cluster):
    """Returns the function that starts it again."""
    restart = cluster.kill("readout-0")
    assert losses(cluster, cluster.submit(decision("lost", modules=[0]))) == {("lost", "readout_unreachable")}
    return restart
