"""Hosts in network namespaces of their own, joined by a bridge, with partitions made by nftables.

The namespaces have no names and no link to the machine's own network, and end with their holders.
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

CLIENTS = "clients"


class Network:
    def __init__(self, addresses):
        """By host. Commands that name no host run on CLIENTS."""
        self._addresses = addresses
        self._holders = {}

    def __enter__(self):
        if os.geteuid() != 0 or not all(map(shutil.which, ("ip", "nft", "unshare", "nsenter"))):
            pytest.skip("partitions need root, iproute2 and nftables")
        if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
            pytest.skip("this machine allows no network namespaces")
        for host in ["switch", *self._addresses]:
            command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
            self._holders[host] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            self._holders[host].stdout.readline()
        self._ip("switch", "link add name switch up type bridge")
        for host, address in self._addresses.items():
            port = self._port(host)
            veth = f"link add name {port} type veth peer name eth0 netns {self._holders[host].pid}"
            self._ip("switch", veth, f"link set dev {port} master switch up")
            self._ip(host, "link set lo up", f"address add {address}/24 dev eth0", "link set eth0 up")
        return self

    def __exit__(self, *error):
        for holder in self._holders.values():
            holder.communicate()

    def enter(self, host):
        """The words to put before a command."""
        return ["nsenter", f"--net=/proc/{self._holders[host or CLIENTS].pid}/ns/net"]

    def others(self, *hosts):
        return [host for host in self._addresses if host not in hosts]

    def drop(self, senders, receivers, percent=100, over_bytes=0, no_way_round=False):
        """One way only. Packets vanish as they arrive, so the sender is told nothing.

        With `no_way_round`, connections that ask for small packets do not open either.
        """
        sources = ", ".join(self._addresses[host] for host in senders)
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rule = f"ip saddr {{ {sources} }} meta length > {over_bytes} {chance} drop"
        if no_way_round:
            rule += f"; ip saddr {{ {sources} }} tcp option maxseg size <= 536 drop"
        chain = f"type filter hook input priority 0; {rule};"
        for host in receivers:
            self._run(host, ["nft", "-f", "-"], f"table ip partition {{ chain input {{ {chain} }}; }}\n")

    def split(self, these, those, **which):
        self.drop(these, those, **which)
        self.drop(those, these, **which)

    def heal(self):
        for host in self._addresses:
            self._run(host, ["nft", "-f", "-"], "table ip partition\ndelete table ip partition\n")

    def throttle(self, host, mbit, sending=False):
        """Slows what the host receives, or sends, behind a shallow queue. Returns what undoes it."""
        place, device = (host, "eth0") if sending else ("switch", self._port(host))
        queue = f"qdisc add dev {device} root tbf rate {mbit}mbit burst 16000 limit 256000\n"
        self._run(place, ["tc", "-batch", "-"], queue)
        return lambda: self._run(place, ["tc", "-batch", "-"], f"qdisc del dev {device} root\n")

    def delay(self, host, round_trip_s):
        """Puts the host at the end of a long cable, for good."""
        if not os.path.exists("/dev/net/tun"):
            pytest.skip("a delay needs /dev/net/tun")
        port = self._port(host)
        near, far, bridge = f"{port}near", f"{port}far", f"{port}end"
        program = [sys.executable, "-I", Path(__file__).with_name("delay_line.py")]
        cable = self._holders[f"cable of {host}"] = subprocess.Popen(
            [*self.enter("switch"), *program, near, far, str(round_trip_s / 2)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        assert cable.stdout.readline()
        self._ip(
            "switch",
            f"link add name {bridge} up type bridge",
            f"link set dev {port} master {bridge}",
            f"link set dev {far} master {bridge} up",
            f"link set dev {near} master switch up",
        )

    def dropped_share(self, host):
        """Of the packets for a host that is throttled."""
        command = self.enter("switch") + ["tc", "-s", "-json", "qdisc", "show", "dev", self._port(host)]
        (queue,) = json.loads(subprocess.check_output(command))
        return queue["drops"] / (queue["packets"] + queue["drops"])

    def packets_sent(self, host):
        with open(f"/proc/{self._holders[host].pid}/net/dev") as devices:
            return next(int(line.split()[10]) for line in devices if line.split()[0] == "eth0:")

    def _port(self, host):
        return f"port{list(self._addresses).index(host)}"

    def _ip(self, host, *commands):
        self._run(host, ["ip", "-batch", "-"], "\n".join(commands) + "\n")

    def _run(self, host, command, script):
        subprocess.run(self.enter(host) + command, input=script, text=True, check=True)
