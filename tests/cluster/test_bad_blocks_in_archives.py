"""With only one folder, a block that cannot be read costs what it holds, and no more."""

import pytest

from harness.archivers import ARCHIVE, SHORT_VOLUMES, wait_until_archived
from harness.archives import (
    ENTRY,
    archive,
    blobs_in,
    faults,
    finished_volumes,
    flip,
    folders,
    manifest,
    records_in,
)
from harness.cluster import json_lines
from harness.exports import comparable, exported
from harness.histories import SMALL, save
from harness.waiting import eventually

# So much of a file's list of blobs is read together.
ENTRIES_AT_ONCE = 128


def archive_by_themselves(cluster, folder, records):
    """Neighbouring volumes share the pages round their cut, so none is cut while records are saved."""

    def restart(settings):
        cluster.pluck("down", "--keep-run")
        cluster.reconfigure(settings=settings)
        cluster.up()

    restart(SHORT_VOLUMES)
    eventually(lambda: records_in(finished_volumes(folder)) == records, "a volume with these records")
    restart(ARCHIVE)
    eventually(lambda: not cluster.status()["archive"]["waiting_volumes"], "all that is cut to be archived")


def test_readers_give_all_the_rest_and_name_the_file(archiving):
    cluster, (a, _) = archiving()
    for part in (1, 2):
        save(cluster, f"part{part}-", 2)
        archive_by_themselves(cluster, a, 2 * part)
    save(cluster, "part3-", 2)
    cluster.stop_run()
    wait_until_archived(cluster)
    cluster.down()

    def read(*command, **how):
        return cluster.pluck(*command, "--run", 1, "--archive", a, "--json", **how)

    listed, records = json_lines(read("list")), comparable(json_lines(read("get", "1-6")))
    read("export", "whole")
    _, volume, _ = (each for each in finished_volumes(a) if records_in([each]))
    for kind in ("packs", "pages", "manifest"):
        file = min(volume.glob(f"{kind}*"))
        # The last byte is in the block of a file's index, without which none of its blobs is found.
        for byte in (0, file.stat().st_size - 1) if kind == "packs" else (file.stat().st_size - 1,):
            errors, named = faults(unreadable=file, bad_byte=byte), f"{file}: Input/output error"
            done = read("list", env=errors, expect=0 if kind == "packs" else 1)
            assert all(each in json_lines(done) for each in listed[:2] + listed[4:])
            assert kind == "packs" or named in done.stderr

            folder = cluster.root / f"{kind}-{byte}"
            assert named in read("export", folder, env=errors, expect=1).stderr
            given = exported(folder)
            assert given != records and all(each in given for each in records[:2] + records[4:])
            (mended,) = json_lines(read("export", folder))
            assert mended["records"] == 6 and mended["finished"] and "lost" not in mended

            read("export", "whole", env=errors, expect=None)
            assert exported(cluster.root / "whole") == records


def entry_of_last_page(volume):
    """Its file, where the entry is, and where the page is."""
    head, (file,) = manifest(volume)["last_page"], volume.glob("pages-*")
    data = file.read_bytes()
    at = data.rindex(ENTRY.pack(int(head["writer"], 16), head["serial"], 0, 0, 0, 0, 0)[:16])
    return file, at, ENTRY.unpack_from(data, at)[2]


def test_a_bad_block_in_the_list_of_pages_hides_only_its_own(running):
    cluster = running(**SMALL)
    save(cluster, "a long key", ENTRIES_AT_ONCE + 100)
    cluster.stop_run()
    archive(cluster, pair := folders(cluster))
    file, entry, _ = entry_of_last_page(*finished_volumes(pair[0]))
    errors = faults(unreadable=file, bad_byte=entry)
    pages = [data for _, (page, data) in sorted(blobs_in(pair[0]).items()) if page]
    before_bad_block = len(pages) - 1 - (file.stat().st_size - entry // 4096 * 4096) // ENTRY.size
    readable = pages[: before_bad_block // ENTRIES_AT_ONCE * ENTRIES_AT_ONCE]
    saved = sum(b"a long key" in page for page in readable) // 2  # One page accepts it, and one saves it.
    assert len(cluster.objects("list", "--archive", pair[0], env=errors, expect=None)) >= saved > 0


@pytest.mark.parametrize("damaged", ["last page", "manifest"])
def test_one_damaged_byte_does_not_part_a_run_that_spans_a_restart(archiving, damaged):
    cluster, (a, _) = archiving()
    save(cluster, "before", 2)
    archive_by_themselves(cluster, a, 2)
    save(cluster, "after", 2)
    cluster.stop_run()
    wait_until_archived(cluster)
    cluster.down()
    file, _, page = entry_of_last_page(finished_volumes(a)[-1])
    flip(*((file, page + 20) if damaged == "last page" else (file.with_name("manifest.json"), 40)))
    assert len(cluster.objects("list", "--archive", a, expect=None)) == (4 if damaged == "last page" else 2)
    assert str(file.parent) in cluster.pluck("verify", "--archive", a, expect=1).stderr
