"""A cluster's monitor node, through plain HTTP and through a real browser."""

import contextlib
import http.client
import json
import os
import shutil
from urllib.parse import quote, urlencode, urlsplit

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from .waiting import PATIENCE_S, eventually

BROWSER_FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1500,1400""".split()

# Refused requests, which tests provoke, and advice on the speed of the tests' own reading of pixels.
HARMLESS = ("network", "rendering")


class Site:
    def __init__(self, cluster):
        self.url = cluster.pluck("monitor").stdout.strip()
        self.token = cluster.pluck("monitor", "--token").stdout.strip()
        self.address = urlsplit(self.url).hostname, urlsplit(self.url).port
        eventually(lambda: self.request("/metrics")[0] == 200, "the monitor's first poll")
        eventually(lambda: self._shows(cluster.runs[-1]), "a poll that is newer than the run's start")

    def _shows(self, run):
        overview = self.get("overview")
        silent = any("silent" in role["states"] for role in overview["roles"])
        return overview["leader"] and overview["run"]["number"] == run and not silent

    def request(self, path, method="GET", headers=None, **parameters):
        """Returns the status and the text. The token goes along unless there are other headers."""
        headers = {"Authorization": f"Bearer {self.token}"} if headers is None else headers
        with contextlib.closing(http.client.HTTPConnection(*self.address, timeout=PATIENCE_S)) as connection:
            connection.request(method, f"{path}?{urlencode(parameters, quote_via=quote)}", headers=headers)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def get(self, name, **parameters):
        status, text = self.request(f"/api/{name}", **parameters)
        assert status == 200, text
        return json.loads(text)

    def alarms(self):
        return {alarm["kind"]: alarm["text"] for alarm in self.get("overview")["alarms"]}

    def metrics(self):
        lines = [line.rsplit(" ", 1) for line in self.request("/metrics")[1].splitlines() if line[0] != "#"]
        return {name: float(value) for name, value in lines}


class Browser(webdriver.Chrome):
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        for flag in BROWSER_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        super().__init__(service=Service(shutil.which("chromedriver")), options=options)

    def find(self, selector):
        return self.find_element(By.CSS_SELECTOR, selector)

    def texts(self, selector):
        """In one step, since the page replaces elements as it goes."""
        script = "return [...document.querySelectorAll(arguments[0])].map((found) => found.innerText)"
        return self.execute_script(script, selector)

    def wait_for(self, selector, words, seconds=PATIENCE_S):
        eventually(
            lambda: any(words in text for text in self.texts(selector)), f"{words!r} in {selector}", seconds
        )

    def press(self, selector):
        eventually(self.find(selector).is_enabled, f"{selector} to be enabled")
        self.find(selector).click()

    def search(self, **filters):
        self.execute_script("document.getElementById('search').reset()")
        for name, value in filters.items():
            self.find(f"#search [name={name}]").send_keys(str(value))
        self.press("#find")

    def script_errors(self):
        return [entry["message"] for entry in self.get_log("browser") if entry["source"] not in HARMLESS]


@pytest.fixture
def browser():
    with Browser() as opened:
        yield opened
        assert opened.script_errors() == []
