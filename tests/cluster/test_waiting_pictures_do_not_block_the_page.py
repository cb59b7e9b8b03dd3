"""Pictures that wait for storage must leave the browser a connection for the status and the alarms."""

import time

import pytest

from harness.client import decision
from harness.web import Browser, Site


@pytest.mark.parametrize("clicks", [3, 8])
def test_waiting_pictures_do_not_block_the_page(cluster, clicks):
    cluster.submit(*(decision(f"k{number}") for number in range(10)))
    site = Site(cluster)
    with Browser() as browser:
        browser.get(site.url)
        browser.wait_for("#record-title", "trigger 10")
        cluster.pause(*cluster.names("storage"))
        for row in range(clicks):
            browser.execute_script(f"document.getElementById('results').children[{row + 1}].click()")
            time.sleep(0.2)
        time.sleep(6)
        assert site.request("/api/overview")[0] == 200
        assert browser.texts("#connection") == [""]
