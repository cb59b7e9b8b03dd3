"""Builds the test programs with a mutation.

That is applied to a scratch copy of its file. Only the objects that depend on the file are compiled again,
with the build's own options, and they are linked ahead of its libraries.
"""

import contextlib
import hashlib
import json
import shlex
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mutator.table import SOURCES, Mutation

LIMIT_S = 1800
# Hundreds of objects may depend on a header.
COMPILES_AT_ONCE = 3


class Build:
    """What Ninja knows about an up-to-date build folder."""

    def __init__(self, folder: Path, programs: set[str]) -> None:
        self.folder = folder
        subprocess.run(["ninja", "--quiet", "-C", folder, *programs], check=True)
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

    def run(self, command: list[str | Path]) -> str:
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=LIMIT_S)
        if done.returncode != 0:
            raise ValueError(f"it does not build:\n{done.stderr}")
        return done.stdout

    def compile(self, target: str, original: Path, scratch: Path) -> Path:
        entry = self.compiles[target]
        words = shlex.split(entry["command"])
        source = scratch / original.relative_to(SOURCES) if original.suffix == ".cpp" else entry["file"]
        output = scratch / target.replace("/", "_")
        first_flag = [word.startswith(("-D", "-I")) for word in words].index(True)
        compiler, flags = words[:first_flag], words[first_flag : words.index("-MD")]
        self.run([*compiler, f"-I{scratch}", *flags, "-w", "-g0", "-c", source, "-o", output])
        return output

    def link(self, program: str, rebuilt: dict[str, Path], scratch: Path) -> None:
        compiler, *words = (word for word in shlex.split(self.links[program]) if word not in (":", "&&"))
        words[words.index("-o") + 1] = str(scratch / program)
        objects = [output for target, output in rebuilt.items() if target in self.objects[program]]
        # Stripped, since many lie on the disk at once.
        self.run([compiler, "-s", *objects, *(word for word in words if word not in rebuilt)])

    @contextlib.contextmanager
    def mutated(self, mutation: Mutation, programs: list[str]) -> Iterator[Path]:
        """The folder of the mutated programs. It is the same each time, so that ccache knows its files."""
        original = SOURCES / mutation.file
        targets = self.dependants.get(original, set()) & set().union(*map(self.objects.get, programs))
        if not targets:
            raise ValueError(f"{mutation.file} is no part of {' or '.join(programs)}")
        change = repr((str(mutation), mutation.file, mutation.old, mutation.new))
        scratch = self.folder / "mutants" / hashlib.sha256(change.encode()).hexdigest()[:16]
        try:
            (scratch / mutation.file).parent.mkdir(parents=True, exist_ok=True)
            (scratch / mutation.file).write_text(mutation.apply())
            with ThreadPoolExecutor(COMPILES_AT_ONCE) as pool:
                outputs = pool.map(lambda target: self.compile(target, original, scratch), sorted(targets))
                rebuilt = dict(zip(sorted(targets), outputs))
            for program in programs:
                self.link(program, rebuilt, scratch)
            yield scratch
        finally:
            shutil.rmtree(scratch, ignore_errors=True)
