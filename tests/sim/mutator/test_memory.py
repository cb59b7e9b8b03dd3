import dataclasses

from mutator.memory import Memory
from mutator.table import read_mutations


def test_a_catch_holds_only_for_the_same_entry_and_program(tmp_path):
    def memory_with(program):
        (tmp_path / "test").write_text(program)
        return Memory(tmp_path, {"test"}, tmp_path / "notes")

    mutation = read_mutations()[0]
    assert not memory_with("one").was_caught(mutation, "test")
    memory_with("one").note_caught(mutation, "test")
    assert memory_with("one").was_caught(mutation, "test")
    assert not memory_with("another").was_caught(mutation, "test")
    for change in ({"new": "other"}, {"caught_by": "Other.Test"}):
        assert not memory_with("one").was_caught(dataclasses.replace(mutation, **change), "test")
