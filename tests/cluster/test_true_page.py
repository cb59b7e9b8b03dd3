"""The web page draws only what it names, and shows what it cannot know as not known."""

from harness.client import decision
from harness.histories import TWO, begin_anew, start_in_doubt
from harness.waiting import eventually
from harness.web import Site


def open_with_a_record(cluster, page):
    assert cluster.results(decision("first")) == ["saved"]
    page.get(Site(cluster).url)
    page.wait_for("#record-title", "trigger 1")


def is_drawn(page):
    return page.execute_script("return document.getElementById('picture').width > 0")


def test_the_page_starts_a_run_after_a_salvage(cluster, browser):
    assert cluster.results(decision("first")) == ["saved"]
    cluster.stop_run()
    cluster.wait_for_two_copies()
    cluster.kill_everything()
    cluster.wipe(*TWO)
    start_in_doubt(cluster)
    cluster.pluck("salvage", "--yes")
    browser.get(cluster.pluck("monitor").stdout.strip())
    browser.press("#start")
    eventually(lambda: cluster.status()["phase"] == "running", "a run", cluster.allow(10))
    assert cluster.status()["run"] > 1000


def test_a_search_that_finds_nothing_draws_nothing(cluster, browser):
    open_with_a_record(cluster, browser)
    browser.search(trigger=2)
    browser.wait_for("#search-state", "No record found")
    assert not is_drawn(browser) and "trigger 1" not in browser.texts("#record-title")[0]


def test_no_picture_is_left_to_drag_on_while_another_loads(cluster, browser):
    open_with_a_record(cluster, browser)
    assert cluster.results(decision("second")) == ["saved"]
    browser.search()
    browser.wait_for("#record-title", "trigger 2")
    cluster.pause("monitor-0")
    browser.find("#results tr:last-child").click()
    assert not is_drawn(browser)


def test_a_row_from_before_a_fresh_start_draws_no_other_record(cluster, browser):
    open_with_a_record(cluster, browser)
    begin_anew(cluster)
    assert cluster.start_run() == 1
    assert cluster.results(decision("another")) == ["saved"]
    Site(cluster)
    browser.find("#results tr").click()
    browser.wait_for("#record-cursor", "another record has its number", cluster.allow(10))
    assert not is_drawn(browser)


def test_what_a_new_monitor_cannot_know_is_shown_as_not_known(cluster, browser):
    url = Site(cluster).url
    cluster.kill(*cluster.names("trigger"))
    cluster.kill("monitor-0")()
    eventually(
        lambda: "monitor-0" not in cluster.objects("status", expect=None)[0]["not_answering"], "the monitor"
    )
    browser.get(url)
    browser.wait_for("#run-leader", "no leader")
    browser.search()
    browser.wait_for("#search-state", "not known", cluster.allow(5))

    cluster.kill("monitor-0")
    browser.wait_for("#connection", "Whether data is being taken is not known")


def test_searches_without_a_leader_end_at_once_and_block_nothing(cluster, browser):
    open_with_a_record(cluster, browser)
    cluster.kill(*cluster.names("trigger"))
    browser.wait_for("#run-leader", "no leader")
    for module in range(6):
        browser.search(module=module)
    browser.wait_for("#search-state", "no trigger node leads", cluster.allow(5))
    assert browser.texts("#connection") == [""]


def test_a_wrong_token_leaves_no_header_and_a_right_one_is_not_called_wrong(cluster, browser):
    site = Site(cluster)
    browser.get(site.url)
    browser.wait_for("#run", "Run 1")
    browser.get(site.url.replace(site.token, "wrong"))
    eventually(browser.find("#sign-in").is_displayed, "the request for a token")
    assert not browser.find("#controls").is_displayed() and not browser.find("#run").is_displayed()

    cluster.pause("monitor-0")
    browser.find("#token").send_keys(site.token + "\n")
    assert "does not answer" in eventually(
        lambda: browser.find("#token").get_attribute("placeholder"), "a verdict"
    )


def test_the_banner_of_a_failed_command_ends(cluster, browser):
    browser.get(Site(cluster).url)
    browser.press("#stop")
    cluster.kill("monitor-0")
    browser.switch_to.alert.accept()
    browser.wait_for("#control-result", "Could not stop")
    eventually(lambda: browser.texts("#control-result") == [""], "the banner to end", cluster.allow(25))
