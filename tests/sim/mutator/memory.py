"""Remembers catches. One holds for as long as the entry, the mutator and the program are the same."""

import dataclasses
import hashlib
import os
from pathlib import Path

from mutator.table import Mutation

FOLDER = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "pluck-tests" / "mutations"


def digest_of(file: Path) -> str:
    with open(file, "rb") as opened:
        return hashlib.file_digest(opened, "sha256").hexdigest()


class Memory:
    def __init__(self, build: Path, programs: set[str], folder: Path = FOLDER) -> None:
        self._folder = folder
        self._programs = {program: digest_of(build / program) for program in programs}
        self._mutator = [digest_of(file) for file in sorted(Path(__file__).parent.glob("*.py"))]
        folder.mkdir(parents=True, exist_ok=True)

    def _note_of(self, mutation: Mutation, program: str) -> Path:
        entry = dataclasses.replace(mutation, table=Path())
        inputs = repr([entry, mutation.apply(), self._programs[program], self._mutator])
        return self._folder / hashlib.sha256(inputs.encode()).hexdigest()

    def was_caught(self, mutation: Mutation, program: str) -> bool:
        return self._note_of(mutation, program).exists()

    def note_caught(self, mutation: Mutation, program: str) -> None:
        self._note_of(mutation, program).touch()
