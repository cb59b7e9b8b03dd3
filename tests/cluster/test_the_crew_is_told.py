"""What a command, a start or the archive has done shows where a crew looks for it."""

import time

from checker.detector import Detector
from harness import archives
from harness.archivers import ARCHIVE
from harness.client import decision
from harness.histories import SMALL, save
from harness.waiting import eventually
from harness.web import Site


def test_a_start_that_ends_a_kept_run_says_so(running):
    cluster = running(detector=Detector(modules=2), readouts=1, builders=1)
    cluster.pluck("down", "--keep-run")
    cluster.reconfigure(detector=Detector(modules=4))
    cluster.up()
    (entry,) = eventually(
        lambda: [e for e in cluster.objects("history") if e["kind"] == "run_ended"], "the entry"
    )
    assert "run 1" in entry["text"] and "detector" in entry["text"]


def test_modules_and_links_may_be_given_as_ranges(cluster):
    assert cluster.results(decision("a", modules=[0]), decision("b", modules=[2])) == ["saved"] * 2
    assert [record["key"] for record in cluster.objects("list", "--module", "1-3")] == ["b"]
    assert "2-5" in cluster.pluck("exclude", "--module", "1-2").stdout
    assert "2-8" in cluster.pluck("exclude", "--link", "6,7-8").stdout
    assert "no module 99" in cluster.pluck("exclude", "--module", "0-99", expect=2).stderr
    assert cluster.pluck("trust", "--link", "0-1").stdout.count("believed already") == 2


def test_the_archives_lag_has_the_runs_that_wait_without_a_volume(running):
    cluster = running(**SMALL)
    started = time.monotonic()
    save(cluster, "key", 1)
    for _ in range(3):
        cluster.pluck("run", "roll")
    cluster.down()
    cluster.reconfigure(settings=ARCHIVE)  # Its folders do not exist.
    cluster.up()
    age = time.monotonic() - started
    eventually(lambda: cluster.status()["archive"]["waiting_bytes"], "the size of the runs")
    status = cluster.status()
    assert status["archive"]["lag_s"] >= age and "archive_behind" in status["alarm_kinds"]


def test_the_page_shows_gaps_on_a_narrow_screen_and_an_archived_run_at_once(running, browser):
    cluster = running(**SMALL)
    cluster.pluck("exclude", "--link", 0)
    assert cluster.results(decision("k" * 60, modules="all", type="t" * 60)) == ["saved"]
    cluster.stop_run()
    browser.set_window_size(1280, 900)
    browser.get(Site(cluster).url)
    browser.wait_for("#runs", "stored")
    browser.search()
    browser.wait_for("#results", "gaps")
    assert browser.execute_script(
        "const mark = document.querySelector('#results .warning');"
        "return mark.getBoundingClientRect().right <= mark.closest('.scroller').getBoundingClientRect().right"
    )
    archives.archive(cluster, archives.folders(cluster))
    browser.wait_for("#runs", "archived", 30)


def test_a_host_goes_down_where_only_writers_get_locks(configured):
    cluster = configured(**SMALL)
    for command in (("up", "--detach", "--no-restart"), ("down",)):
        assert "cannot lock" not in cluster.pluck(*command, env=archives.faults(nfs_locks=1)).stderr
