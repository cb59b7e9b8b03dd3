"""Only a test that fails because of the mutation counts as a catch. The programs here are stand-ins."""

import subprocess

import pytest

from mutator.hunt import Catch, Hunt

BEGINS = "echo '[ RUN      ] Seeds/Scenario.Holds/2'"
PASSES = f"{BEGINS}; echo '[       OK ] Seeds/Scenario.Holds/2 (1 ms)'"
FAILS = f"{BEGINS}; exit 1"


@pytest.fixture
def hunt(tmp_path):
    def make(mutant, control=PASSES, **options):
        for name, script in (("mutants", mutant), ("controls", control)):
            (tmp_path / name).mkdir()
            for program in ("test_sim", "simulate"):
                (tmp_path / name / program).write_text(f"#!/bin/sh\n{script}\n")
                (tmp_path / name / program).chmod(0o700)
        return Hunt(tmp_path / "mutants", tmp_path / "controls", **options)

    return make


@pytest.mark.parametrize("mutant", [FAILS, f"{BEGINS}; ulimit -c 0; kill -ABRT $$"])
def test_a_failure_or_a_broken_assertion_is_a_catch(hunt, mutant):
    assert hunt(mutant).by_tests("test_sim", "*") == Catch("Scenario.Holds", "Seeds/Scenario.Holds/2")


def test_a_mutant_that_passes_survives(hunt):
    assert hunt(PASSES).by_tests("test_sim", "*") is None


@pytest.mark.parametrize(
    "mutant, control, complaint",
    [
        ("exit 127", PASSES, "runs no test"),
        ("exit 0", PASSES, "runs no test"),
        (f"{PASSES}; exit 1", PASSES, "fails outside"),
        (f"{BEGINS}; kill -KILL $$", PASSES, "was killed"),
        (FAILS, FAILS, "without the mutation too"),
        (FAILS, "exit 0", "runs no test"),
        (f'if mkdir "$0.once"; then {FAILS}; fi; {PASSES}', PASSES, "a second time"),
    ],
)
def test_any_other_failure_is_an_error(hunt, mutant, control, complaint):
    with pytest.raises(ValueError, match=complaint):
        hunt(mutant, control).by_tests("test_sim", "*")


def test_a_hang_is_an_error(hunt):
    with pytest.raises(subprocess.TimeoutExpired):
        hunt(f"{BEGINS}; exec sleep 60", limit_s=0.2).by_tests("test_sim", "*")


def test_only_the_named_checker_counts(hunt):
    seeds = hunt('case $1 in 1|7) echo "seed 7: two copies: only one"; exit 1;; esac')
    assert seeds.by_seeds("seeds: two copies") == Catch("seeds: two copies", "seed 7: two copies")
    assert seeds.by_seeds("seeds: never changes") is None


def test_a_seed_that_fails_by_itself_is_an_error(hunt):
    failing = 'echo "seed 1: recovers: never"; exit 1'
    with pytest.raises(ValueError, match="without the mutation too"):
        hunt(failing, failing).by_seeds(None)
