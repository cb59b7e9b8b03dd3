"""The web page in a real browser."""

from selenium.webdriver import ActionChains

from checker.detector import MS, Detector
from harness.client import decision, window
from harness.waiting import eventually, now
from harness.web import Site

COLOURS = """
    const canvas = document.getElementById('picture');
    const {data} = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
    return [...new Set(new Uint32Array(data.buffer))];
"""
LINK_GAP_COLOUR = int.from_bytes(bytes([245, 184, 74, 255]), "little")


def test_the_page_asks_for_the_token_and_then_controls_the_run(cluster, browser):
    site = Site(cluster)
    browser.get(site.url.replace(site.token, "wrong"))
    eventually(browser.find("#sign-in").is_displayed, "the request for a token")
    assert not browser.find("#dashboard").is_displayed()
    browser.find("#token").send_keys(site.token + "\n")
    browser.wait_for("#run", "Run 1")

    for button, phase in [
        ("pause", "paused"),
        ("resume", "running"),
        ("stop", "stopped"),
        ("start", "running"),
    ]:
        browser.press(f"#{button}")
        if button == "stop":
            browser.switch_to.alert.accept()
        browser.wait_for("#run-phase", phase)
        assert cluster.status()["phase"] == phase
    assert cluster.status()["run"] == 2


def test_rates_and_frozen_nodes_show_and_a_frozen_monitor_is_no_calm(cluster, browser):
    site = Site(cluster)
    browser.get(site.url)
    with cluster.load(rate_hz=100, reader=False):
        eventually(lambda: browser.texts("#figures .saved .value") not in ([], ["0 Hz"]), "a rate")
    assert site.token not in browser.current_url
    assert len(browser.texts("#modules button")) == cluster.detector.modules

    resume = cluster.pause("readout-1")
    browser.wait_for("#alarms .critical", "readout-1", cluster.allow(5))
    assert browser.texts("#nodes [title='readout-1: silent']")
    browser.wait_for("#modules .unreachable", str(cluster.detector.modules - 1))
    resume()

    resume = cluster.pause("monitor-0")
    browser.wait_for("#connection", "out of date", cluster.allow(6))
    resume()
    eventually(lambda: browser.texts("#connection") == [""], "the page to recover")


def test_a_dump_shows_its_progress_and_is_drawn_from_any_second(cluster, browser):
    browser.get(Site(cluster).url)
    cluster.pluck("dump", "--before", 0, "--after", 2, "--modules", 0, "--no-wait")
    resume = cluster.pause("readout-0")
    browser.wait_for("#figures .card", "one copy for")
    resume()
    # Its samples exceed a picture, and nearly all are a gap.
    cluster.pluck("dump", "--before", 100, "--after", 0.1, "--key", "long")
    browser.search(key="long")
    browser.wait_for("#record-facts", "key long")
    assert browser.find("#later").is_displayed()
    browser.find("#moment").send_keys("0\n")
    eventually(lambda: not browser.find("#later").is_displayed(), "its last samples")
    assert len(browser.execute_script(COLOURS)) > 2


def test_keys_stay_text_and_times_keep_every_digit(cluster, browser):
    key, kind, t = "<b id=made>é  &amp;</b>", "<i id=made>\"'</i>", now() | 1
    cluster.submit(decision(key, t, type=kind), decision("other"))
    browser.get(Site(cluster).url)
    browser.wait_for("#search-state", "2 found")
    browser.search(key=key)
    browser.wait_for("#search-state", "1 found")
    browser.wait_for("#record-facts", f"key {key} · type {kind} · t = {t} ")
    browser.wait_for("#record-facts", f".{t % 10**9:09}Z")
    assert browser.texts("#results td")[2:4] == [key, kind]
    assert browser.texts("#made") == []
    browser.search(module="x")
    browser.wait_for("#search-state", '"module" must be a whole number')


def test_a_record_is_drawn_with_its_gaps_and_can_be_zoomed(running, browser):
    fault = {"kind": "drop", "link": 3, "length_s": 0.02, "every_s": 0.1}
    cluster = running(detector=Detector(4, 2, 4, 20_000), faults=[fault])
    start = now() // MS * MS
    cluster.submit(window("whole", start, start + 200 * MS, modules=[0]))
    cluster.submit(window("holed", start, start + 200 * MS, modules=[1, 2]))
    browser.get(Site(cluster).url)
    browser.wait_for("#record-title", "trigger 2")
    browser.wait_for("#record-gaps li", "Link 3")
    browser.wait_for("#record-gaps li", "link_gap")
    assert LINK_GAP_COLOUR in browser.execute_script(COLOURS)

    browser.search(trigger=1)
    browser.wait_for("#record-title", "trigger 1")
    colours = browser.execute_script(COLOURS)
    assert len(colours) > 1 and LINK_GAP_COLOUR not in colours
    browser.execute_script("document.getElementById('picture').scrollIntoView()")
    ActionChains(browser).drag_and_drop_by_offset(browser.find("#picture"), 60, 40).perform()
    eventually(browser.find("#whole").is_displayed, "a zoom")
    ActionChains(browser).move_to_element(browser.find("#record-title")).perform()
    browser.wait_for("#record-cursor", "of 10,000 samples")


def is_in_view(browser, selector):
    script = """
        const found = document.querySelector(arguments[0]), box = found.getBoundingClientRect();
        return scrollY > 0 && found.contains(document.elementFromPoint(box.left + 9, box.top + 9));
    """
    return browser.execute_script(script, selector)


def test_the_page_reassures_only_while_records_are_saved(cluster, browser):
    def warns_that(words):
        browser.wait_for("#recording", words)
        assert "No alarms" not in browser.find("body").text and not browser.texts("#top .recording")

    browser.get(Site(cluster).url)
    with cluster.load(rate_hz=50, reader=False):
        browser.wait_for("#recording.recording", "No alarms")
        eventually(lambda: cluster.status()["saved"] > 250, "a steady source")
    warns_that("Nothing recorded")
    browser.wait_for("#alarms", "trigger source", cluster.allow(10))

    cluster.submit(decision("timely"), *(decision(str(n), now() - 100_000 * MS) for n in range(2000)))
    browser.wait_for("#alarms .critical", "2000 too_late")
    browser.wait_for("#figures .refused", "2,000 too_late")
    warns_that("were refused")
    cluster.pluck("run", "pause")
    warns_that("run 1 is paused")
    cluster.stop_run()
    warns_that("run 1 is stopped")
    browser.wait_for("#history", "run 1 was paused")
    browser.wait_for("#history", "no valid decision has come")


def test_stop_says_what_it_waits_for_and_alarms_stay_in_view(cluster, browser):
    browser.set_window_size(1400, 800)
    browser.get(Site(cluster).url)
    resume = cluster.pause(*cluster.names("builder"))
    cluster.client().feed(decision("waits"))
    eventually(lambda: cluster.status()["accepted"] == 1, "the trigger")
    browser.press("#stop")
    browser.switch_to.alert.accept()
    browser.wait_for("#control-progress", "not saved yet: 1")
    browser.wait_for("#alarms", "builder-0")
    browser.execute_script("scrollTo(0, document.body.scrollHeight)")
    assert is_in_view(browser, "#alarms li")
    resume()
    eventually(lambda: browser.texts("#control-progress") == [""], "the stop")
    cluster.pause("monitor-0")
    browser.wait_for("#connection", "out of date")
    assert is_in_view(browser, "#connection") and not browser.find("#recording").is_displayed()


def test_searches_span_the_runs_and_take_what_the_page_shows(cluster, browser):
    early = now()
    cluster.submit(decision("first", early, modules=[0]))
    cluster.runs.append(int(cluster.pluck("run", "roll", "--comment", "<b id=made>cosmics</b>").stdout))
    cluster.submit(decision("late", early, modules=[1]), decision("other", modules=[1]))
    cluster.pluck("exclude", "--link", 0, "--module", 2)
    browser.get(Site(cluster).url)
    browser.wait_for("#search-state", "3 found in all runs")
    shown = browser.texts("#results .time")[-1]
    browser.search(**{"from": shown, "to": shown})
    browser.wait_for("#search-state", "2 found in all runs")
    assert browser.texts("#results td:first-child") == ["2 / 1", "1 / 1"]

    browser.wait_for("#runs", "<b id=made>cosmics</b>")
    browser.find("#runs tr:last-child td").click()
    browser.wait_for("#search-state", "1 found in run 1")
    browser.execute_script("scrollTo(0, 0)")
    browser.find("#modules button:nth-child(2)").click()
    browser.wait_for("#search-state", "2 found in all runs")
    assert browser.texts("#results td:nth-child(3)") == ["other", "late"]
    browser.wait_for("#modules .excluded", "2")
    assert browser.texts("#modules .excluded") == ["2"] and browser.texts("#modules .partly-excluded") == [
        "0"
    ]
