"""The morning shift learns what happened in the night, though nobody was looking."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from checker.detector import SECOND
from harness.client import decision
from harness.waiting import eventually, now
from harness.web import Site


def entries(cluster, *kinds, since=0):
    return [e for e in cluster.objects("history", "--since", since) if not kinds or e["kind"] in kinds]


def test_a_stall_of_a_link_is_in_the_history_and_the_live_time_after_a_restart(running):
    cluster = running(faults=[{"kind": "stall", "link": 3, "start_s": 8, "length_s": 8}])
    module = 3 // cluster.detector.links_per_module

    def stall():
        (livetime,) = cluster.objects("livetime", "--intervals")
        long = [i for i in livetime["types"][0]["intervals"] if i["end"] - i["begin"] > 3 * SECOND]
        return long and long[0]["end"] < now() - 3 * SECOND and long[0]

    dead = eventually(stall, "the stall to be over", every=0.5)
    assert dead["cause"] == "link" and dead["modules"] == [[module, module + 1]]
    cluster.down()
    while_down = entries(cluster)
    cluster.up()
    (alarm,) = [entry for entry in entries(cluster, "readout_trouble") if "link 3" in entry["text"]]
    assert alarm in while_down and "run 1 was stopped" in entries(cluster, "command")[-1]["text"]
    assert entries(cluster, "command")[-2]["text"].startswith("down: host")
    assert dead["begin"] < alarm["raised"] < dead["end"] < alarm["cleared"] + SECOND
    assert alarm in entries(cluster, since=alarm["cleared"])
    assert alarm not in entries(cluster, since=alarm["cleared"] + 1)
    assert "link 3" in cluster.pluck("history", "--since", "2020-01-01T00:00Z").stdout
    assert "is not a time" in cluster.pluck("history", "--since", "yesterday", expect=2).stderr


def test_commands_and_changes_of_leader_are_entered_once_whichever_copies_are_lost(cluster):
    Site(cluster)
    start_monitor = cluster.kill("monitor-0")
    cluster.pluck("run", "roll", "--comment", "HV\nraised")
    cluster.pluck("exclude", "--link", 2)
    (moved,) = cluster.objects("handover")
    cluster.pluck("run", "pause")
    start_leader = cluster.kill(moved["leader"])
    cluster.pluck("run", "resume")
    commands = [entry["text"] for entry in entries(cluster, "command")]
    assert [text.split(":")[0] for text in commands] == [
        "run start",
        "run roll",
        "exclude",
        "run pause",
        "run resume",
    ]
    assert r'"HV\nraised"' in commands[1] and "link 2 " in commands[2]
    assert any("pluck handover" in entry["text"] for entry in entries(cluster, "handover"))
    assert any(f"from {moved['leader']}" in entry["text"] for entry in entries(cluster, "takeover"))

    told = entries(cluster, "begin", "command", "handover", "takeover")
    folder = cluster.folder("monitor-0").parent / "history"
    start_monitor()
    start_leader()

    def every_copy_has_all():
        copies = [(folder / name).read_bytes() for name in cluster.names("monitor", "trigger")]
        return all(entry["text"].encode() in copy for entry in told for copy in copies)

    eventually(every_copy_has_all, "the copies to be merged")
    eventually(lambda: entries(cluster, "unwatched"), "the monitor's absence to be entered")
    cluster.kill_everything()
    kept = (folder / "trigger-1").read_bytes()
    shutil.rmtree(folder)
    assert "no copy of the history" in cluster.pluck("history", expect=1).stderr
    folder.mkdir()
    (folder / "trigger-1").write_bytes(kept)
    cluster.up()
    assert entries(cluster, "begin", "command", "handover", "takeover")[: len(told)] == told
    eventually(every_copy_has_all, "the lost copies to come back")

    cluster.kill_everything()
    for copy in folder.iterdir():
        copy.write_bytes(bytes(len(kept)))
    assert "is damaged" in cluster.pluck("history", expect=1).stderr
    destroyed = now()
    cluster.up()
    (first,) = entries(cluster, "begin")
    assert first["raised"] > destroyed and "the history begins here" in first["text"]
    assert "etcd started afresh" in entries(cluster, "start")[0]["text"]


def test_a_command_that_changes_nothing_is_not_said_to(cluster):
    for command in ("include", "exclude", "exclude", "include"):
        cluster.pluck(command, "--link", 2)
    cluster.pluck("reinstate", "storage-1")
    cluster.pluck("run", "resume")
    cluster.reconfigure(settings={"selection.min_charge": 77})
    cluster.pluck("apply")
    *texts, applied = [entry["text"] for entry in entries(cluster, "command")[1:]]
    assert texts == [
        "include: nothing changed, since link 2 was included already",
        "exclude: link 2 was excluded",
        "exclude: nothing changed, since link 2 was excluded already",
        "include: link 2 was included",
        "reinstate: nothing changed, since storage-1 was in service already",
        "run resume: nothing changed, since run 1 was running already",
    ]
    assert "with min_charge 77 in place of" in applied


def test_lines_that_submit_refuses_are_counted(cluster):
    client = cluster.client()
    client.feed(decision("valid"))
    client.wait_for("saved")
    client.feed(*[b"no decision"] * 15, *[decision("negative", before=-1)] * 5)
    assert [outcome.result for outcome in client.finish()[1:]] == ["invalid"] * 20
    cluster.stop_run()
    assert cluster.status()["refused"] == 20


def test_a_normal_start_raises_no_alarm(configured):
    cluster = configured()
    for _ in range(2):
        with ThreadPoolExecutor() as pool:
            up = pool.submit(cluster.up)
            while not up.done():
                done = cluster.pluck("status", expect=None)
                assert done.returncode or "Alarms         none" in done.stdout, done.stdout
            up.result()
        cluster.start_run()
        Site(cluster)
        cluster.down()
    assert [entry for entry in entries(cluster) if entry["severity"]] == []
    assert ["the cluster came up" in entry["text"] for entry in entries(cluster, "start")] == [True, True]
