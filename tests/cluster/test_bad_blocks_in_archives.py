"""With only one folder, a block that cannot be read costs what it holds, and no more."""

from harness.archives import faults, finished_volumes, records_in
from harness.cluster import json_lines
from harness.exports import comparable, exported
from harness.histories import save
from harness.waiting import eventually
from test_archivers import ARCHIVE, SHORT_VOLUMES, archiving, wait_until_archived  # noqa: F401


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


def test_readers_give_all_the_rest_and_name_the_file(archiving):  # noqa: F811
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
