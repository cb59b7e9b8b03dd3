#!/usr/bin/python3
"""Shows that the tests have teeth: takes each safety rule out of the product, and requires one to fail.

Each entry in the folder `mutations` takes out one rule: in `file`, under src, `old` becomes `new`. `old` must
occur exactly once; line breaks and indentation do not count. `caught_by` names what must then fail: a test,
as `Suite.Name`, or a checker of the simulator's random seeds, as `seeds: two copies`. The test is a scenario,
unless `unit_test` names another program. `--name` finds a catcher, and writes it into the entry.
"""

import argparse
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from mutator.build import Build
from mutator.hunt import CHECKER, Catch, Hunt
from mutator.memory import Memory
from mutator.table import Mutation, read_mutations, rules_without


def programs_for(mutation: Mutation, searches: bool) -> list[str]:
    if mutation.unit_test:
        return [mutation.unit_test]
    if searches or not mutation.caught_by:
        return ["test_sim", "simulate"]
    return ["simulate" if mutation.caught_by.startswith(CHECKER) else "test_sim"]


def try_catcher(hunt: Hunt, program: str, catcher: str) -> Catch | None:
    return hunt.by_seeds(catcher) if catcher.startswith(CHECKER) else hunt.by_named_test(program, catcher)


def search(hunt: Hunt, mutation: Mutation) -> Catch | None:
    if mutation.unit_test:
        return hunt.by_tests(mutation.unit_test, "*")
    # Most faults show with any seed, so each scenario's first comes before the others.
    left_out = "Replay.*:*RealShape*"
    return (
        hunt.by_tests("test_sim", f"*/1-{left_out}")
        or hunt.by_tests("test_sim", f"-*/1:{left_out}")
        or hunt.by_seeds(None)
    )


def find_catch(mutation: Mutation, build: Build, searches: bool) -> Catch | None:
    programs = programs_for(mutation, searches)
    with build.mutated(mutation, programs) as mutants:
        hunt = Hunt(mutants, build.folder)
        catch = try_catcher(hunt, programs[0], mutation.caught_by) if mutation.caught_by else None
        return catch or (search(hunt, mutation) if searches else None)


def flaws_of(table: list[Mutation], searches: bool) -> list[str]:
    flaws = [f"rule {rule} has no mutation" for rule in rules_without(table)]
    for mutation in table:
        if not mutation.caught_by and not searches:
            flaws.append(f"{mutation}: it has no `caught_by`; --name finds one")
        try:
            mutation.apply()
        except (OSError, ValueError) as error:
            flaws.append(f"{mutation}: {error}")
    return flaws


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument(
        "words", nargs="*", help="try only the mutations whose rule, fault or file has one of these"
    )
    parser.add_argument("--build", type=Path, default=Path("build"), help="a configured build folder")
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--name", action="store_true", help="where `caught_by` fails, find another")
    parser.add_argument("--quotes", action="store_true", help="only check the entries, and build nothing")
    parser.add_argument(
        "--remember", action="store_true", help="skip those that the very same program has caught before"
    )
    arguments = parser.parse_args()

    table = read_mutations()
    if (flaws := flaws_of(table, arguments.name)) or arguments.quotes:
        sys.stdout.writelines(f"{flaw}\n" for flaw in flaws)
        return 1 if flaws else 0
    mutations = [m for m in table if any(word in f"{m} {m.file}" for word in arguments.words or [""])]
    if not mutations:
        parser.error("no mutation matches")
    mutations.sort(key=lambda m: not m.file.endswith(".h"))  # Those of headers take longest to build.
    programs = {program for m in mutations for program in programs_for(m, arguments.name)}
    build = Build(arguments.build.resolve(), programs)
    memory = Memory(build.folder, programs) if arguments.remember and not arguments.name else None
    writing = threading.Lock()

    def complaint_about(mutation: Mutation) -> str | None:
        started, program = time.monotonic(), programs_for(mutation, arguments.name)[0]
        if memory and memory.was_caught(mutation, program):
            print(f"{mutation}: caught before, by the same {program}", flush=True)
            return None
        try:
            catch = find_catch(mutation, build, arguments.name)
            verdict = f"caught by {catch.case}" if catch else "SURVIVED"
            if catch and memory:
                memory.note_caught(mutation, program)
            if catch and arguments.name:
                with writing:
                    mutation.write_catcher(catch.catcher)
        except Exception as error:  # Whatever goes wrong with one, the others still get their verdicts.
            catch, verdict = None, f"ERROR: {type(error).__name__}: {error}"
        line = f"{mutation}: {verdict} ({time.monotonic() - started:.0f} s)"
        print(line, flush=True)
        return None if catch else line

    with ThreadPoolExecutor(arguments.jobs) as pool:
        complaints = list(filter(None, pool.map(complaint_about, mutations)))
    print(
        *complaints, f"{len(mutations) - len(complaints)} of {len(mutations)} mutations were caught", sep="\n"
    )
    return 1 if complaints else 0


if __name__ == "__main__":
    sys.exit(main())
