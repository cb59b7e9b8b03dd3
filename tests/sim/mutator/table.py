"""The entries in the folder `mutations`."""

import json
import re
import tomllib
from dataclasses import dataclass
from pathlib import Path

TOP = Path(__file__).resolve().parents[3]
SOURCES = TOP / "src"


@dataclass(frozen=True)
class Mutation:
    table: Path
    rule: str
    fault: str
    file: str
    old: str
    new: str
    unit_test: str | None = None  # For a rule that one thread cannot break.
    caught_by: str | None = None

    def __str__(self) -> str:
        return f"{self.rule}, {self.fault}"

    def apply(self) -> str:
        text = (SOURCES / self.file).read_text()
        pattern = r"\s+".join(re.escape(word) for word in self.old.split())
        changed, count = re.subn(pattern, lambda _: self.new, text)
        if count != 1:
            raise ValueError(f"{self.file} has {count} places that read `{self.old}`; update its mutation")
        return changed

    def write_catcher(self, catcher: str) -> None:
        entries = re.split(r"^(?=\[\[mutation\]\]$)", self.table.read_text(), flags=re.MULTILINE)
        for place, entry in enumerate(entries):
            if [Mutation(self.table, **keys) for keys in tomllib.loads(entry).get("mutation", [])] == [self]:
                line = f"caught_by = {json.dumps(catcher)}\n"
                entry = re.sub(r"^caught_by = .*\n", "", entry, flags=re.MULTILINE)
                entries[place] = entry.replace("\nfile = ", f"\n{line}file = ", 1)
        self.table.write_text("".join(entries))


def read_mutations() -> list[Mutation]:
    return [
        Mutation(table, **keys)
        for table in sorted((TOP / "tests/sim/mutations").glob("*.toml"))
        for keys in tomllib.loads(table.read_text())["mutation"]
    ]


def rules_without(mutations: list[Mutation]) -> list[str]:
    rules = re.findall(r"^- \*\*(\w+)\.\*\*", (TOP / "docs/internals/rules.md").read_text(), re.MULTILINE)
    return [rule for rule in rules if all(mutation.rule != rule for mutation in mutations)]
