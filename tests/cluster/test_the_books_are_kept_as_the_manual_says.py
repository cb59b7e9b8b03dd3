"""The history has every command that succeeded, and no number of a dump's volume is left out."""

import re
from pathlib import Path

from harness import archives
from harness.client import decision
from harness.histories import save
from harness.waiting import eventually

FORMAT = Path(__file__).parents[2] / "docs" / "reference" / "archive-format.md"


def test_the_history_has_an_archive_command_that_only_mended_a_file(cluster):
    def entries():
        return sum(
            entry["kind"] == "command" and "archiv" in str(entry) for entry in cluster.objects("history")
        )

    save(cluster, "k", 2)
    cluster.stop_run()
    pair = archives.folders(cluster)
    archives.archive(cluster, pair)
    next(pair[0].glob("run-*/*/pack*")).unlink()
    archives.archive(cluster, pair)
    eventually(entries, "the first command's entry")
    eventually(lambda: entries() == 2, "the second command's entry", cluster.allow(3))


def test_the_history_has_the_commands_that_found_nothing_to_do(cluster):
    cluster.stop_run()
    for command in (["run", "stop"], ["apply"], ["trust", "--link", 0]):
        cluster.pluck(*command)
    texts = [entry["text"] for entry in cluster.objects("history") if "nothing changed" in entry["text"]]
    assert [text.split(":")[0] for text in texts] == ["run stop", "apply", "trust"]


def test_the_first_dumps_volume_has_the_first_number(cluster):
    first = int(re.search(r"numbered from ([\d,]+)", FORMAT.read_text())[1].replace(",", ""))
    assert cluster.results(decision("supernova", modules="all", dump=True)) == ["saved"]
    cluster.stop_run()
    pair = archives.folders(cluster)
    archives.archive(cluster, pair)
    (volume,) = pair[0].glob("run-*/*dump-*")
    assert archives.manifest(volume)["volume"] == first
