"""Triggers and dumps wait for a readout node that may hold their samples."""


def awaited_alarm(cluster):
    """Its text, if it stands."""
    return next((text for text in cluster.status()["alarms"] if "may still hold the samples" in text), None)
