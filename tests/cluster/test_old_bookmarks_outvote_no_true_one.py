"""Two of three hosts go back to an earlier cluster, bookmarks included. The third has all that was saved."""

from harness.folders import back_up, put_in_place
from harness.known_bugs import known_bug, open_bug
from harness.waiting import eventually
from test_identity import SMALL, STORAGE, take_run


@open_bug(356, "two hosts that go back to another history outvote the third", always_shows=True)
def test_no_leader_starts_on_the_earlier_cluster(configured):
    cluster = configured(**SMALL)
    cluster.up()
    take_run(cluster, "earlier")
    cluster.down()
    folders = {name: back_up(cluster, name) for name in STORAGE[:2]}
    bookmarks = {file: file.read_bytes() for file in cluster.root.glob("state/storage-[01]*.bookmark")}
    cluster.wipe(*STORAGE)
    cluster.up()
    take_run(cluster, "true")
    cluster.kill_everything()
    cluster.lose_memory()

    for name, folder in folders.items():
        put_in_place(cluster, name, folder)
    for file, contents in bookmarks.items():
        file.write_bytes(contents)
    cluster.pluck("up", "--detach", "--timeout", 5, expect=None)

    def verdict():
        status = cluster.status()
        return (status["leader"] or "log_end_unknown" in status["alarm_kinds"]) and status

    status = eventually(verdict, "a leader or a doubt")
    with known_bug():
        assert not status["leader"]
