#!/usr/bin/python3
"""Usage: tidy.py BUILD_FOLDER JOBS FILE...

Runs clang-tidy on the files, but for those that have passed before in any checkout, with the same clang-tidy,
settings and options, and the same contents of all that they include.
"""

import functools
import hashlib
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TOP = Path(__file__).resolve().parents[1]
PASSED = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "pluck-tests" / "tidy"
# Compiler warnings are left to the build, whose flags are meant for GCC.
TIDY = ["clang-tidy-19", "--quiet", "--extra-arg=-w"]


@functools.cache
def digest_of(file: str) -> str:
    return hashlib.sha256(Path(file).read_bytes()).hexdigest()


def included_files(commands: list[dict[str, str]], jobs: int) -> dict[str, list[str]]:
    """By source. One that cannot be preprocessed is left out."""
    with tempfile.NamedTemporaryFile("w", suffix=".json") as database:
        json.dump(commands, database)
        database.flush()
        scan = ["clang-scan-deps-19", "-format=experimental-full", "-j", str(jobs), "-compilation-database"]
        found = subprocess.run([*scan, database.name], capture_output=True).stdout
    units = json.loads(found)["translation-units"] if found else []
    return {each["input-file"]: each["file-deps"] for unit in units for each in unit["commands"]}


def keys_of(files: set[str], build: Path, jobs: int) -> dict[str, str]:
    commands = [c for c in json.loads((build / "compile_commands.json").read_text()) if c["file"] in files]
    tool = [TIDY, subprocess.check_output([TIDY[0], "--version"])]
    tool += [file.read_text() for file in [TOP / ".clang-tidy", *sorted(TOP.glob("src/**/.clang-tidy"))]]
    keys = {}
    for file, included in included_files(commands, jobs).items():
        options = [command["command"] for command in commands if command["file"] == file]
        inputs = repr([tool, options, [(each, digest_of(each)) for each in included]])
        keys[file] = hashlib.sha256(inputs.replace(str(build), "").replace(str(TOP), "").encode()).hexdigest()
    return keys


def main() -> int:
    build, jobs = Path(sys.argv[1]).resolve(), int(sys.argv[2])
    files = {str(Path(file).resolve()) for file in sys.argv[3:]}
    keys = keys_of(files, build, jobs)
    PASSED.mkdir(parents=True, exist_ok=True)

    def passes(file: str) -> bool:
        done = subprocess.run([*TIDY, "-p", build, file], capture_output=True, text=True)
        if done.returncode != 0:
            print(done.stdout + done.stderr, flush=True)
        elif file in keys:
            (PASSED / keys[file]).touch()
        return done.returncode == 0

    due = [file for file in files if file not in keys or not (PASSED / keys[file]).exists()]
    print(f"{len(due)} of {len(files)} files have changed since they passed", flush=True)
    with ThreadPoolExecutor(jobs) as pool:
        return 0 if all(list(pool.map(passes, sorted(due, key=os.path.getsize, reverse=True)))) else 1


if __name__ == "__main__":
    sys.exit(main())
