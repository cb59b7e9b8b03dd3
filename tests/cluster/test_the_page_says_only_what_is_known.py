"""The web page calls nothing lost, current, finished or failed unless it is."""

import time

from checker.detector import SECOND
from harness.archivers import SHORT_VOLUMES
from harness.client import decision
from harness.freeing import wait_until_freed
from harness.histories import SMALL, save
from harness.waiting import eventually, now
from harness.web import Site

LOSE_ANSWERS_TO_COMMANDS = """
const send = window.fetch;
window.fetch = async (address, options) => {
  const answer = await send(address, options);
  if (options.method === 'POST') throw new TypeError('lost');
  return answer;
};
"""


def take_away(pair):
    for folder in pair:
        folder.rename(folder.with_suffix(".away"))


def overviews(site, seconds):
    for _ in range(5 * seconds):
        yield site.get("overview")
        time.sleep(0.2)


def test_a_search_calls_nothing_lost_that_is_in_absent_folders(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    save(cluster, "archived key", 1)
    wait_until_freed(cluster, "archived key0")
    site = Site(cluster)
    take_away(pair)
    for _ in overviews(site, 3):
        assert "has lost" not in site.request("/api/records", key="archived key0")[1]


def test_the_alarms_name_both_absent_folders(archiving):
    cluster, pair = archiving()
    site = Site(cluster)
    restart = cluster.kill(*cluster.names("archiver"))  # So that none looks between the two moves.
    take_away(pair)
    restart()

    def are_named():
        alarms = str(site.get("overview")["alarms"])
        return all(str(folder) in alarms for folder in pair)

    eventually(are_named, "both folders to be named", cluster.allow(12))


def test_the_runs_and_the_history_are_marked_once_they_are_stale(running, browser):
    cluster = running(**SMALL)
    browser.get(Site(cluster).url)
    browser.wait_for("#runs", "running")
    cluster.kill("monitor-0")
    browser.wait_for("#connection", "out of date")
    for card in map(browser.find, ("#runs-card", "#history-card")):
        assert float(card.value_of_css_property("opacity")) < 1 or "Out of date" in card.text


def test_a_rate_that_is_not_known_is_not_shown_as_zero(running, browser):
    cluster = running(**SMALL)
    browser.get(Site(cluster).url)
    browser.wait_for("#run-leader", "led by")
    cluster.pause(*cluster.names("trigger"))
    eventually(lambda: "led by" not in browser.texts("#run-leader")[0], "the leader to be missed")
    browser.wait_for("#figures .accepted .value", "–", cluster.allow(4))


def test_a_dump_that_is_all_written_is_shown_by_its_second_copies(running):
    cluster = running(**SMALL)
    site, pids = Site(cluster), cluster.pids("storage-1", "storage-2")
    cluster.client([decision("burst", now(), 0, 10 * SECOND, dump=True, send=0)]).wait_for("accepted")
    cluster.fail("pause", pids=pids)

    def all_written():
        return [d for d in site.get("overview")["dumps"] if d["bytes"] and d["written_bytes"] == d["bytes"]]

    (dump,) = eventually(all_written, "the first copy")
    assert dump["phase"] == "draining" and dump["copied_bytes"] < dump["bytes"]


def test_a_command_whose_answer_is_lost_is_not_said_to_have_failed(running, browser):
    cluster = running(**SMALL)
    browser.get(Site(cluster).url)
    browser.execute_script(LOSE_ANSWERS_TO_COMMANDS)
    browser.press("#pause")
    said = eventually(lambda: browser.texts("#control-result")[0], "a word on the command")
    assert "Could not pause" not in said
    assert cluster.status()["phase"] == "paused"


def test_a_steady_slow_source_counts_as_recording(running):
    cluster = running(**SMALL)
    site, begin = Site(cluster), now()
    client = cluster.client([decision(f"key{n}", begin + n * 5 * SECOND) for n in range(100)])
    client.wait_for("saved", 3)
    for overview in overviews(site, 20):
        assert overview["recording"]["state"] == "recording", overview["recording"]


def test_the_alarm_that_asks_for_nothing_is_never_critical(running):
    cluster = running(**SMALL)
    site = Site(cluster)
    cluster.spawn("pulse", "--hz", 50)
    eventually(lambda: cluster.status()["saved"], "a pulse")
    resume = cluster.pause(*cluster.names("trigger"))
    time.sleep(7)
    resume()
    for alarm in (alarm for overview in overviews(site, 8) for alarm in overview["alarms"]):
        assert alarm["severity"] != "critical" or not alarm["advice"].startswith("Nothing")


def test_a_tab_that_missed_a_run_is_not_told_that_it_cannot_follow_itself(running):
    cluster = running(**SMALL)
    site = Site(cluster)
    cluster.stop_run()
    for overview in overviews(site, 2):
        _, text = site.request("/api/run", "POST", action="start", run=1, given_at=overview["steady_ms"])
        assert "run 1 cannot follow run 1" not in text


def test_a_search_for_a_module_that_is_not_there_says_so(running):
    assert "has modules 0 to 1" in Site(running(**SMALL)).request("/api/records", module=2)[1]
