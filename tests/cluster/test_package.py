"""The Debian package, unpacked outside the checkout and used as a new host or a trigger farm would."""

import re
import subprocess
import sys
import time
import tomllib
from base64 import b64decode
from concurrent.futures import ThreadPoolExecutor

import harness.cluster
from checker.detector import MS, US
from harness.client import decision, window
from harness.manual import broken_links
from harness.waiting import PATIENCE_S, eventually, now

BUILD = harness.cluster.BINARY.parent
# Packing and compiling take long on a small machine.
BUILD_PATIENCE_S = 900


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, timeout=BUILD_PATIENCE_S, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout + done.stderr


def check_units(root):
    """systemd wants the programs to exist, so it is shown copies of the units that name the unpacked one."""
    units = root / "units"
    units.mkdir()
    for unit in (root / "lib/systemd/system").iterdir():
        (units / unit.name).write_text(unit.read_text().replace("=/usr/bin/", f"={root}/usr/bin/"))
    assert not run(
        "systemd-analyze", "verify", units / "pluck.service", units / "pluck-node@storage-0.service"
    )


def test_the_unpacked_package_does_the_main_job(tmp_path, monkeypatch, configured):
    run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path, cwd=tmp_path)
    (package,) = tmp_path.glob("pluck_*.deb")
    root = tmp_path / "unpacked"
    run("dpkg", "-x", package, root)
    depends = set(re.findall(r"(?:^|, )([\w.+-]+)", run("dpkg-deb", "--field", package, "Depends")))
    assert {"etcd-server", "python3-numpy", "libssl3", "libisal2", "libstdc++6"} <= depends
    assert not re.search("RPATH|RUNPATH", run("readelf", "-d", root / "usr/bin/pluck", *root.rglob("*.so")))
    for path in ("docs/start/overview.md", "prometheus/alerts.yml", "examples/trigger_farm/CMakeLists.txt"):
        assert (root / "usr/share/doc/pluck" / path).is_file()
    assert not broken_links(root / "usr/share/doc/pluck")
    assert "The HDF Group" in (root / "usr/share/doc/pluck/copyright").read_text()
    assert (root / "usr/lib/cmake/Pluck/PluckConfig.cmake").is_file()
    assert (root / "usr/lib/python3/dist-packages/pluck/py.typed").is_file()
    check_units(root)

    monkeypatch.setattr(harness.cluster, "BINARY", root / "usr/bin/pluck")
    cluster = configured()
    default = (root / "etc/pluck/pluck.toml").read_text()
    assert tomllib.loads(default)["cluster"]["dir"] == "/var/lib/pluck"
    cluster.config.write_text(
        default.replace("/var/lib/pluck", "state").replace("= 7000", f"= {cluster.layout.base_port}")
    )
    cluster.pluck("check")
    cluster.up()
    script = """if True:
        import pluck, time
        daq = pluck.Cluster()
        run = daq.start_run()
        daq.submit(pluck.Decision(f"k{n}", time.time_ns(), 0, 102_400, pluck.Random(3)) for n in range(100))
        daq.stop_run()
        assert daq.status()["saved"] == 100
        print(sum(waveforms.array.count() for waveforms in daq.waveforms(run)))
    """
    environment = {"PYTHONPATH": root / "usr/lib/python3/dist-packages"}
    assert int(run(sys.executable, "-c", script, env=environment, cwd=cluster.root)) == 100 * 30 * 10
    cluster.pluck("verify", "--run", 1)
    cluster.down()


def build_example(name, prefix):
    build = prefix.parent / name
    run(
        "cmake",
        "-S",
        prefix / "share/doc/pluck/examples" / name,
        "-B",
        build,
        "-G",
        "Ninja",
        f"-DCMAKE_PREFIX_PATH={prefix}",
    )
    run("cmake", "--build", build)
    return build / name


def test_a_trigger_farm_built_on_the_installed_library(tmp_path, running, cleanup):
    run("cmake", "--install", BUILD, "--prefix", tmp_path / "installed")
    prefix = (tmp_path / "installed").rename(tmp_path / "moved")
    assert not [file for file in prefix.rglob("*.cmake") if str(BUILD.parent) in file.read_text()]
    with ThreadPoolExecutor() as pool:
        examples = ["trigger_farm", "ring_writer", "online_filter"]
        program, ring_writer, online_filter = pool.map(build_example, examples, [prefix] * 3)
    assert "ring_writer" in subprocess.run([ring_writer], capture_output=True, text=True).stderr

    cluster = running(settings={"detector.hold_s": 1, "admission.max_wait_s": 600})
    farms = {}
    for name in "abc":
        with open(tmp_path / name, "w") as output:
            farms[name] = subprocess.Popen([program, cluster.config, name, "8"], stdout=output)
        cleanup.callback(farms[name].kill)

    def last_lines(name):
        return (tmp_path / name).read_text().splitlines()[-1:]

    def await_busy(modules):
        eventually(lambda: all(last_lines(name) == [f"busy modules: {modules}"] for name in farms), modules)

    await_busy([])
    eventually(lambda: cluster.status()["saved"] > 1000, "records")
    resume = cluster.pause(*cluster.names("builder"))
    start = now()
    hot = cluster.client(
        [
            window(f"hot{n}", start + n * 50 * MS, start + (n + 1) * 50 * MS, send=0, modules=[3])
            for n in range(40)
        ]
    )
    await_busy([3])
    time.sleep(0.4)  # A worker comes to that module only every 80 ms.
    resume()
    await_busy([])
    hot.finish()
    cluster.stop_run()

    keys = [record["key"] for record in cluster.objects("list", "--run", 1)]
    for name, farm in farms.items():
        assert farm.wait(PATIENCE_S) == 0
        saved, _, passed_over = map(int, re.findall(r"\d+", (tmp_path / name).read_text().splitlines()[-1]))
        workers = [key.split("-")[0] for key in keys if key.startswith(name)]
        assert saved == len(workers) and len(set(workers)) == 8 and passed_over > 0
    assert cluster.verifies(1)

    cluster.start_run()
    chooser = subprocess.Popen(
        [online_filter, cluster.config, "2", "2063"], stdout=subprocess.PIPE, text=True
    )
    cleanup.callback(chooser.kill)
    for command in ("roll", "stop"):
        cluster.submit(*(decision(f"k{n}", now() - n * MS, 0, 100 * US) for n in range(30)))
        cluster.pluck("run", command)
    peaks = {
        f"{number} {record['trigger']}": max(
            max(memoryview(b64decode(each["spans"][0]["samples"])).cast("H")) for each in record["fragments"]
        )
        for number in (2, 3)
        for record in cluster.objects("get", "--run", number, "1-30")
    }
    chosen = chooser.communicate(timeout=PATIENCE_S)[0].splitlines()
    assert sorted(chosen) == sorted(name for name, peak in peaks.items() if peak >= 2063) != []
