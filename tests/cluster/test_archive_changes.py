"""What was archived stays readable when the crew changes the folders, or releases the run."""

import shutil

import pytest

from harness import blobs
from harness.archivers import SHORT_VOLUMES, await_freed, retried, wait_for_alarm, wait_until_archived
from harness.archives import archive, blobs_in, folders, manifest, volumes
from harness.client import decision
from harness.histories import SMALL, release, save
from harness.waiting import eventually


def archive_half_a_run(cluster, pair):
    """Records 1-3 are archived, and 4-6 wait for the second folder. Gives where that is."""
    save(cluster, "early", 3 - cluster.status()["saved"])
    eventually(lambda: cluster.status()["archived"] == 3, "a volume to be archived")
    away = pair[1].rename(cluster.root / "away")
    save(cluster, "late", 3)
    cluster.stop_run()
    return away


def start_with(cluster, pair):
    cluster.reconfigure(settings={**SHORT_VOLUMES, "archive.dirs": [folder.name for folder in pair]})
    cluster.up()


def test_a_run_is_read_from_old_and_new_folders_and_at_their_new_paths(archiving):
    cluster, old = archiving(SHORT_VOLUMES)
    first = decision("first", modules="all")
    cluster.submit(first)
    away = archive_half_a_run(cluster, old)
    records = cluster.objects("get", "1-6")
    cluster.down()
    away.rename(old[1])
    start_with(cluster, new := folders(cluster, "c", "d"))
    wait_until_archived(cluster)
    await_freed(cluster, new[0], 1)
    assert cluster.objects("get", "1-6") == records and cluster.verifies(1)
    cluster.pluck("livetime")

    cluster.down()
    start_with(cluster, [folder.rename(folder.with_name(f"moved-{folder.name}")) for folder in new])
    eventually(lambda: cluster.objects("get", "1-6", expect=None) == records, "the new paths to be noted")
    cluster.start_run()
    assert retried(cluster, first) == ("saved", 1, 1)

    shutil.rmtree(volumes(old[1])[0])
    verdict = cluster.pluck("verify", "--run", 1, expect=1)
    assert f"volume 1 is missing from {old[1]}" in verdict.stdout + verdict.stderr


def test_a_release_hides_no_samples_that_were_archived_before(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    away = archive_half_a_run(cluster, pair)
    early = cluster.objects("get", "1-3")
    release(cluster, 1)
    away.rename(pair[1])
    eventually(
        lambda: any(manifest(each)["is_last"] for each in volumes(pair[0]) if each.suffix != ".partial")
        and not cluster.status()["archive"]["waiting_volumes"],
        "the rest to be archived",
    )
    source = "--archive", pair[0]
    assert cluster.objects("get", "1-3", *source) == early
    (verdict,) = cluster.objects("verify", *source)
    assert verdict["records_checked"] == 6 and verdict["fragments"] == sum(
        len(each["fragments"]) for each in early
    )
    assert "records 4-6 were archived after" in cluster.pluck("get", 5, *source, expect=1).stderr
    assert "--archive reads those" in cluster.pluck("get", 1, expect=1).stderr


def test_volumes_that_come_and_go_under_readers_mislead_none(running, pluck):
    cluster = running(**SMALL)
    save(cluster, "first", 1)
    follower = pluck.Cluster(cluster.config).waveforms(1, follow=True)
    next(follower)
    save(cluster, "more", 3)
    last_page = blobs.page_with(cluster, "more2").page
    cluster.stop_run()
    archive(cluster, pair := folders(cluster))
    attempt = f"{volumes(pair[0])[0].name}.0000000000000001.partial"
    (pair[0] / "run-000002" / attempt).mkdir(parents=True)
    listed = cluster.objects("list", "--archive", pair[0], expect=None)

    eventually(lambda: min(blobs.pages(cluster), default=0) > last_page, "the run's pages to go")
    for folder in pair:
        shutil.rmtree(volumes(folder)[0])
    with pytest.raises(pluck.PluckError) as missed:
        list(follower)
    assert (len(listed), "volume 1 is missing from" in str(missed.value)) == (4, True), missed.value


def archive_without_a_page(cluster, pair):
    """Gives the lost page, both folders' volumes, and those of them that list it."""
    away = pair[1].rename(cluster.root / "away")
    save(cluster, "key", 3)
    waiting = cluster.status()["archive"]["waiting_volumes"]
    eventually(lambda: cluster.status()["archive"]["waiting_volumes"] > waiting + 2, "later volumes")
    cluster.stop_run()
    cluster.down()
    (lost := blobs.page_with(cluster, "key1")).destroy()
    away.rename(pair[1])
    cluster.up()
    wait_for_alarm(cluster, "archived without some lost data")
    eventually(lambda: not cluster.status()["archive"]["waiting_volumes"], "the rest to be archived")

    whole = [each for folder in pair for each in volumes(folder) if each.suffix != ".partial"]
    return lost, whole, [each for each in whole if manifest(each)["lost"]["log_pages"]]


def test_accepting_a_loss_needs_only_the_volumes_that_list_it(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    lost, whole, lossy = archive_without_a_page(cluster, pair)
    eventually(lambda: cluster.objects("runs", expect=None)[0]["samples"] == "archived", "`runs` to say so")
    tape = {each: each.rename(cluster.root / f"tape-{n}") for n, each in enumerate(whole[:-1])}
    assert "neither folder has volume" in archive(cluster, pair, expect=1).stderr
    for folder in pair:
        shutil.rmtree(folder / "run-000001" / whole[-1].name)
    for each in lossy:
        tape[each].rename(each)
    archive(cluster, pair, "--accept-losses")
    eventually(lambda: min(blobs.pages(cluster), default=0) > lost.page + 1, "the log to be freed further")


def test_a_loss_can_be_accepted_after_its_volume_was_deleted(archiving):
    cluster, pair = archiving(SHORT_VOLUMES)
    lost, _, lossy = archive_without_a_page(cluster, pair)
    before = blobs_in(pair[0])
    for each in lossy:
        shutil.rmtree(each)
    accepted = archive(cluster, pair, "--accept-losses", expect=None)
    assert "neither folder has volume" not in accepted.stderr
    assert accepted.returncode == 0, accepted.stderr
    packs = {name: blob for name, blob in before.items() if not blob[0]}
    assert packs and all(packs.items() <= blobs_in(folder).items() for folder in pair)
    eventually(lambda: min(blobs.pages(cluster), default=0) > lost.page + 1, "the log to be freed further")
