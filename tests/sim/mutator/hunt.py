"""Decides whether a test notices a mutation.

A failure is a catch only if it has a name, comes again when that test or seed runs alone, and does not come
without the mutation. A program that hangs, is killed or fails outside any test shows nothing.
"""

import os
import re
import signal
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

SEEDS = 2000  # Those that ctest runs.
CHECKER = "seeds: "


@dataclass(frozen=True)
class Catch:
    catcher: str  # As in `caught_by`.
    case: str


@dataclass(frozen=True)
class Hunt:
    mutants: Path
    controls: Path
    limit_s: float = 1800

    def run(self, program: Path, *arguments: str) -> tuple[bool, str]:
        """Whether it passed, and what it printed."""
        # A test that is ended leaves its files behind.
        with tempfile.TemporaryDirectory(prefix="pluck-mutation-") as folder:
            env = os.environ | {"TMPDIR": folder, "RC_PARAMS": "seed=1 max_success=200"}
            done = subprocess.run(
                [program, *arguments],
                env=env,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=self.limit_s,
            )
        if done.returncode == -signal.SIGKILL or re.search(r": crash: (Killed|Alarm clock)", done.stdout):
            raise ValueError(f"{program.name} was killed, or ran out of time")
        return done.returncode == 0, done.stdout

    def by_tests(self, program: str, chosen: str) -> Catch | None:
        def run(folder: Path, tests: str) -> tuple[bool, list[str]]:
            passed, output = self.run(folder / program, "--gtest_fail_fast", f"--gtest_filter={tests}")
            begun = re.findall(r"^\[ RUN +\] (\S+)", output, re.MULTILINE)
            sound = re.findall(r"^\[ +(?:OK|SKIPPED) \] (\S+)", output, re.MULTILINE)
            failed = [test for test in begun if test not in sound]
            if not begun or not (passed or failed):
                raise ValueError(f"{program} runs no test for {tests}, or fails outside them")
            return passed, failed

        passed, failed = run(self.mutants, chosen)
        if passed:
            return None
        test = failed[0]
        confirm(test, run(self.mutants, test)[0], run(self.controls, test)[0])
        return Catch(re.sub(r"^\w+/|/\w+$", "", test), test)

    def by_named_test(self, program: str, test: str) -> Catch | None:
        return self.by_tests(program, f"{test}:{test}/*:*/{test}:*/{test}/*")

    def by_seeds(self, catcher: str | None) -> Catch | None:
        first = 1
        while first <= SEEDS:
            # With two or more, each has a process of its own, and so a crash is reported.
            count = max(2, SEEDS + 1 - first)
            passed, output = self.run(self.mutants / "simulate", str(first), "--count", str(count))
            if passed:
                return None
            findings = re.findall(r"^seed (\d+): ([a-z ]+):", output, re.MULTILINE)
            if not findings:
                raise ValueError("simulate fails, and names no checker")
            for seed, checker in findings:
                if catcher in (None, CHECKER + checker):
                    again, control = (
                        self.run(at / "simulate", seed)[0] for at in (self.mutants, self.controls)
                    )
                    confirm(f"seed {seed}", again, control)
                    return Catch(CHECKER + checker, f"seed {seed}: {checker}")
            first = int(seed) + 1
        return None


def confirm(case: str, passes_again: bool, control_passes: bool) -> None:
    if not control_passes:
        raise ValueError(f"{case} fails without the mutation too")
    if passes_again:
        raise ValueError(f"{case} does not fail a second time")
