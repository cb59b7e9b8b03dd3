#!/usr/bin/python3
"""Shows that the simulator has teeth: takes each safety rule out of the product, and requires it to fail.

Each entry in the folder `mutations` takes out one rule: in `file`, under src, `old` becomes `new`. `old` must
occur exactly once; line breaks and indentation do not count.

A mutation is applied to a scratch copy of that file. Only the objects that depend on the file are compiled
again, and they are linked ahead of the libraries of an existing build.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCES = HERE.parents[1] / "src"
SEEDS = 2000  # Those that ctest runs, and so are known to pass without a mutation.


@dataclass(frozen=True)
class Mutation:
    rule: str
    fault: str
    file: str
    old: str
    new: str
    unit_test: str | None = None  # For a rule that one thread cannot break.

    def apply(self) -> str:
        text = (SOURCES / self.file).read_text()
        pattern = r"\s+".join(re.escape(word) for word in self.old.split())
        changed, count = re.subn(pattern, lambda _: self.new, text)
        if count != 1:
            raise ValueError(f"{self.file} has {count} places that read `{self.old}`; update its mutation")
        return changed


class Build:
    """What Ninja knows about an up-to-date build folder."""

    def __init__(self, folder: Path, programs: set[str]) -> None:
        self.folder = folder
        subprocess.run(["ninja", "-C", folder, *programs], check=True, stdout=subprocess.DEVNULL)
        self.links = {program: self.ninja("commands", "-s", program).strip() for program in programs}
        self.objects = {program: set(self.ninja("inputs", program).split()) for program in programs}
        self.compiles = {entry["output"]: entry for entry in json.loads(self.ninja("compdb"))}
        self.dependants: dict[Path, set[str]] = {}
        for block in self.ninja("deps").strip().split("\n\n"):
            heading, *files = block.splitlines()
            for file in files:
                if not file.strip().startswith("/usr/"):
                    self.dependants.setdefault((folder / file.strip()).resolve(), set()).add(
                        heading.split(":")[0]
                    )

    def ninja(self, *arguments: str) -> str:
        return self.run(["ninja", "-t", *arguments])

    def run(self, command: list[str]) -> str:
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise ValueError(f"it does not build:\n{done.stderr}")
        return done.stdout

    def compile(self, target: str, original: Path, scratch: Path) -> Path:
        entry = self.compiles[target]
        words = shlex.split(entry["command"])
        source = scratch / original.relative_to(SOURCES) if original.suffix == ".cpp" else entry["file"]
        output = scratch / target.replace("/", "_")
        first_flag = next(place for place, word in enumerate(words) if word.startswith(("-D", "-I")))
        flags = words[first_flag : words.index("-MD")]
        self.run(
            [words[first_flag - 1], f"-I{scratch}", *flags, "-w", "-O1", "-g0", "-c", source, "-o", output]
        )
        return output

    def mutate(self, mutation: Mutation, programs: list[str], scratch: Path) -> None:
        """Leaves the mutated programs in `scratch`."""
        original = SOURCES / mutation.file
        (scratch / mutation.file).parent.mkdir(parents=True)
        (scratch / mutation.file).write_text(mutation.apply())
        targets = self.dependants[original] & set().union(*(self.objects[program] for program in programs))
        rebuilt = {target: self.compile(target, original, scratch) for target in sorted(targets)}
        for program in programs:
            compiler, *words = (word for word in shlex.split(self.links[program]) if word not in (":", "&&"))
            words[words.index("-o") + 1] = scratch / program
            objects = [output for target, output in rebuilt.items() if target in self.objects[program]]
            self.run([compiler, *objects, *(word for word in words if word not in rebuilt)])


def first_failure(command: list[str | Path], evidence: str) -> str | None:
    done = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False)
    if done.returncode == 0:
        return None
    found = re.search(evidence, done.stdout, re.MULTILINE)
    return found[1] if found else f"a crash ({done.stderr.strip()[-100:]})"


def first_failed_test(program: Path, chosen: str) -> str | None:
    command: list[str | Path] = [program, "--gtest_fail_fast", f"--gtest_filter={chosen}"]
    return first_failure(command, r"^\[ +FAILED +\] ([^\s,]+)")


def hunt(mutation: Mutation, build: Build, only_seeds: bool) -> str | None:
    """What notices the mutation, if anything does."""
    tests = mutation.unit_test or "test_sim"
    with tempfile.TemporaryDirectory(prefix="pluck-mutation-") as folder:
        scratch = Path(folder)
        build.mutate(mutation, [tests] if mutation.unit_test else [tests, "simulate"], scratch)

        def named(chosen: str) -> str | None:
            catcher = first_failed_test(scratch / tests, chosen)
            if catcher and first_failed_test(build.folder / tests, catcher):
                raise ValueError(f"{catcher} fails without the mutation too")
            return catcher

        if mutation.unit_test:
            return named("*")
        # Most faults show with any seed, so each scenario's first comes before the others.
        left_out = "Replay.*:*RealShape*"
        catcher = None if only_seeds else named(f"*/1-{left_out}") or named(f"-*/1:{left_out}")
        return catcher or first_failure(
            [scratch / "simulate", "1", "--count", str(SEEDS)], r"^(seed \d+: [a-z ]+):"
        )


def check_quotes(mutations: list[Mutation]) -> int:
    stale = 0
    for mutation in mutations:
        try:
            mutation.apply()
        except (OSError, ValueError) as error:
            print(f"{mutation.rule}, {mutation.fault}: {error}")
            stale += 1
    return 1 if stale else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument(
        "words", nargs="*", help="try only the mutations whose rule or fault has one of these"
    )
    parser.add_argument("--build", type=Path, default=Path("build"), help="a configured build folder")
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--only-seeds", action="store_true", help="leave out the named scenarios")
    parser.add_argument("--quotes", action="store_true", help="only check that each still quotes its file")
    arguments = parser.parse_args()

    table = [
        Mutation(**entry)
        for file in sorted((HERE / "mutations").glob("*.toml"))
        for entry in tomllib.loads(file.read_text())["mutation"]
    ]
    mutations = [m for m in table if any(word in f"{m.rule} {m.fault}" for word in arguments.words or [""])]
    if not mutations:
        parser.error("no mutation matches")
    if arguments.quotes:
        return check_quotes(mutations)
    mutations.sort(key=lambda m: not m.file.endswith(".h"))  # Those of headers take longest to build.
    build = Build(arguments.build.resolve(), {"simulate", *(m.unit_test or "test_sim" for m in mutations)})

    def is_caught(mutation: Mutation) -> bool:
        try:
            catcher = hunt(mutation, build, arguments.only_seeds)
            verdict = f"caught by {catcher}" if catcher else "SURVIVED"
        except ValueError as error:
            catcher, verdict = None, f"ERROR: {error}"
        print(f"{mutation.rule}, {mutation.fault}: {verdict}", flush=True)
        return catcher is not None

    with ThreadPoolExecutor(arguments.jobs) as pool:
        caught = sum(pool.map(is_caught, mutations))
    print(f"{caught} of {len(mutations)} mutations were caught")
    return 0 if caught == len(mutations) else 1


if __name__ == "__main__":
    sys.exit(main())
