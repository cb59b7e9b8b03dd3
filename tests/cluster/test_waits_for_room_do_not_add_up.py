"""A client's triggers wait for their room for 0.3 s at most, so a timely one keeps its samples."""

import itertools
import subprocess
import time

import pytest

from checker.detector import MS, SECOND, Detector
from harness.client import decision, window
from harness.disks import preloading
from harness.waiting import now

pytestmark = pytest.mark.heavy

# A wait begins anew if the leader's review comes between the node's report and the next verdict. That is
# chance, so the leader is paused for 40 ms around each report.
SLOW_DISK = """
#include <dlfcn.h>
#include <signal.h>
#include <unistd.h>
#include <thread>
extern "C" int fallocate(int fd, int mode, off_t offset, off_t length) {
  if (mode == 0) {
    usleep(200'000);
    kill(LEADER, SIGSTOP);
    std::thread([] { usleep(40'000); kill(LEADER, SIGCONT); }).detach();
  }
  return reinterpret_cast<decltype(&fallocate)>(dlsym(RTLD_NEXT, "fallocate"))(fd, mode, offset, length);
}
"""
# A large window has 6.4 MB for each module, and each needs more room than those before it got.
DETECTOR = Detector(modules=100, links_per_module=1, channels=8, buffer_s=4)
MODULES = [range(*ends) for ends in itertools.pairwise([1, 3, 8, 18, 34, 58, 94])]


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_trigger_behind_large_ones_keeps_its_samples(running, tmp_path, is_slow):
    cluster = running(detector=DETECTOR, storage=2, settings={"detector.hold_s": 10})
    if is_slow:
        library = tmp_path / "slow.so"
        (leader,) = cluster.pids(cluster.leader())
        command = ["g++", "-xc++", f"-DLEADER={leader}", "-shared", "-fPIC", "-o", library, "-"]
        subprocess.run(command, input=SLOW_DISK, text=True, check=True)
        cluster.kill("storage-0")
        cluster.start("storage-0", env=preloading(library))
        cluster.wait_until_healthy()
    time.sleep(DETECTOR.buffer_s)
    client = cluster.client()
    client.feed(decision("small"))
    client.wait_for("saved")
    time.sleep(1)
    t = now()
    large = [window(str(some), t + SECOND, t + 9 * SECOND, modules=list(some), send=0) for some in MODULES]
    client.feed(*large, window("timely", t - 3980 * MS, t - 100 * MS, send=0))
    client.wait_for("saved", 2)
    timely = client.heard("saved")[1]
    assert timely["key"] == "timely" and not client.heard("refused")
    assert timely["complete"]
