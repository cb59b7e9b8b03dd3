"""The manual's links lead somewhere, and it has every name that the product offers."""

import re
import subprocess
from fnmatch import fnmatchcase
from pathlib import Path

from harness.client import decision
from harness.cluster import BINARY
from harness.manual import broken_links, resolves
from harness.waiting import eventually
from harness.web import Site

SOURCE = Path(__file__).parents[2]


def found(pattern, *paths):
    names = {name for path in paths for name in re.findall(pattern, (SOURCE / path).read_text())}
    assert names
    return names


def help_of(*command):
    return subprocess.check_output([BINARY, *command, "--help"], text=True)


def commands(*parent):
    for name in re.findall(r"^  (\S+)", help_of(*parent).partition("Subcommands:")[2], re.MULTILINE):
        yield (*parent, name)
        yield from commands(*parent, name)


def test_every_link_and_anchor_resolves():
    assert not broken_links(SOURCE)


def test_every_page_that_the_source_names_exists():
    folders = ["bench", "cmake", "examples", "packaging", "prometheus", "python", "scripts", "src", "tests"]
    pattern = r"\b(docs|journal)/[\w/-]+\.md(#[\w-]+)?"
    paths = subprocess.check_output(["grep", "-rIohP", pattern, *folders], cwd=SOURCE, text=True).split()
    assert not [path for path in paths if not resolves(SOURCE / "README.md", path)]


def test_it_has_every_command_and_option():
    offered = list(commands())
    assert ("run", "start") in offered
    text = (SOURCE / "docs/reference/commands.md").read_text()
    assert not [command for command in offered if not re.search(rf"`pluck {' '.join(command)}[ `]", text)]

    option = r"--[a-z-]+"
    options = {name for command in [(), *offered] for name in re.findall(option, help_of(*command))}
    assert not options - found(option, *SOURCE.glob("docs/reference/*.md"), "docs/internals/benchmarks.md")


def test_it_has_every_key_of_the_configuration():
    getter = r'\b(?:section|cluster|host)\.\w+\(\s*"(\w+)"'
    keys = found(
        getter,
        "src/config/load.cpp",
        "src/config/hit_settings.cpp",
        "src/config/self_trigger_settings.cpp",
        "src/config/placement.cpp",
    )
    assert not keys - found(r"[`.](\w+)[`\]]", "docs/reference/configuration.md")


def test_it_has_every_metric(cluster):
    site = Site(cluster)
    cluster.submit(decision("a"))
    eventually(lambda: site.metrics().get("pluck_records_saved_total") == 1, "the count")
    served = set(re.findall(r"^# TYPE pluck_(\w+)", site.request("/metrics")[1], re.MULTILINE))
    assert "storage_free_bytes" in served
    # Some are served only during a dump, with an archive or with real links.
    possible = found(r'out\.add\("(\w+)"', "src/monitor/metrics.cpp")
    described = found(r"`([\w*]+)`", "docs/reference/metrics.md")
    assert not [name for name in served | possible if not any(fnmatchcase(name, each) for each in described)]
