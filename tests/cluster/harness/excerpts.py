"""Parts of records, as exports and excerpts give them."""

import base64

from checker.detector import Detector

from .exports import exported

WIDE = Detector(modules=1, channels=32, sample_period_ns=4000, buffer_s=2)


def samples_in(folder):
    (record,) = exported(folder)
    return sum(span["count"] for fragment in record["fragments"] for span in fragment["spans"])


def excerpt(record, links, samples, sample_bytes):
    """What `get` must print of a whole record."""

    def cut(parts):
        for part in parts:
            first, end = max(part["first"], samples.start), min(part["first"] + part["count"], samples.stop)
            kept = {**part, "first": first, "count": end - first}
            if "samples" in part:
                data = base64.b64decode(part["samples"])[(first - part["first"]) * sample_bytes :]
                kept["samples"] = base64.b64encode(data[: (end - first) * sample_bytes]).decode()
            if first < end:
                yield kept

    fragments = [
        {"link": each["link"], "spans": list(cut(each["spans"])), "missing": list(cut(each["missing"]))}
        for each in record["fragments"]
        if each["link"] in links
    ]
    return {**record, "fragments": fragments}
