"""A command from the web page acts soon, or not at all."""

import time

from harness.waiting import eventually
from harness.web import Browser, Site


def test_a_button_that_is_pressed_while_the_monitor_is_frozen_does_nothing_when_it_wakes(cluster):
    site = Site(cluster)
    with Browser() as browser:
        browser.get(site.url)
        eventually(browser.find("#pause").is_enabled, "the button")
        resume = cluster.pause("monitor-0")
        browser.execute_script("document.getElementById('pause').dispatchEvent(new Event('click'))")
        time.sleep(6)
    resume()
    site.get("overview")
    time.sleep(1)
    assert cluster.status()["phase"] == "running"


def test_the_monitor_refuses_a_command_that_was_given_long_ago(cluster):
    site = Site(cluster)
    given_at = site.get("overview")["steady_ms"] - 6000
    status, text = site.request("/api/run", "POST", action="pause", run=1, given_at=given_at)
    assert status == 409 and "held up" in text
    assert cluster.status()["phase"] == "running"
