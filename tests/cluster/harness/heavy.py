"""Records that are large enough to fill disks."""

from checker.detector import MS, Detector
from harness.client import window
from harness.disks import stored_bytes
from harness.waiting import eventually, now

HEAVY = Detector(channels=16, buffer_s=2)
QUOTA = 18 << 20


def play(cluster, count):
    """On the heavy detector each record has 512 kB before compression."""
    client = cluster.client()
    client.wait_for("start", every=0.01)  # With a sanitizer, that can take longer than the buffer reaches.
    t = now()
    client.feed(
        *(window(f"{t}-{n}", t + n * 20 * MS, t + (n + 1) * 20 * MS, modules="all") for n in range(count))
    )
    return [outcome.result for outcome in client.finish()]


def use_up_quota(cluster):
    """An unsaved record reserves more than it will take, so only an idle cluster's refusal is final."""
    assert "saved" in play(cluster, 250)[:20]

    def refuses_everything():
        latest = play(cluster, 20)
        assert all(stored_bytes(cluster.folder(name)) <= QUOTA for name in cluster.names("storage"))
        return set(latest) == {"busy"}

    eventually(refuses_everything, "the quota to be used up")
