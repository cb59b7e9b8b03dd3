"""Hosts in network namespaces of their own, joined by a switch whose ports can have shallow queues.

The switch is a namespace too, and routes. A queue on the sender's own interface would not do: it slows the
sender down and tells it of each drop, and a switch does neither. Nothing has a name or a link to the
machine's own network, and everything ends with this process.
"""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass

SWITCH = "switch"
# What a port lets through at once. A real one has no such allowance, but timers are not exact.
BURST_BYTES = 16_000


@dataclass(frozen=True)
class Counters:
    """What has come to some ports of the switch on its way to their hosts."""

    bytes: int = 0
    packets: int = 0
    drops: int = 0

    @property
    def dropped_share(self) -> float:
        return self.drops / max(1, self.packets + self.drops)


class Switch:
    def __init__(self, hosts: list[str]) -> None:
        self._numbers = {host: number for number, host in enumerate(hosts)}
        self._holders: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "Switch":
        for host in [SWITCH, *self._numbers]:
            command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
            holder = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
            )
            if not (holder.stdout and holder.stdout.readline()):
                raise SystemExit("cannot make a network namespace; this needs root")
            self._holders[host] = holder
        self.run(SWITCH, "sysctl", "-w", "net.ipv4.ip_forward=1")
        for host in self._numbers:
            self._plug_in(host)
        return self

    def __exit__(self, *error: object) -> None:
        for holder in self._holders.values():
            holder.communicate()

    def address(self, host: str, end: int = 2) -> str:
        return f"10.0.{self._numbers[host]}.{end}"

    def enter(self, host: str) -> list[str]:
        """The words to put before a command."""
        return ["nsenter", f"--net=/proc/{self._holders[host].pid}/ns/net"]

    def run(self, host: str, *command: str, script: str = "") -> str:
        done = subprocess.run(
            [*self.enter(host), *command], input=script, text=True, stdout=subprocess.PIPE, check=True
        )
        return done.stdout

    def set_queues(self, hosts: list[str], mbit: float, queue_bytes: int) -> None:
        """Gives each of their ports a new queue, whose counters start at zero."""
        shape = f"tbf rate {mbit:.0f}mbit burst {BURST_BYTES} limit {queue_bytes}"
        script = "".join(
            f"qdisc replace dev {port} root pfifo\nqdisc replace dev {port} root {shape}\n"
            for port in map(self._port, hosts)
        )
        self.run(SWITCH, "tc", "-batch", "-", script=script)

    @contextlib.contextmanager
    def dropping(self, hosts: list[str], condition: str = "") -> Iterator[None]:
        """Packets between these hosts and the others vanish, if they meet that condition of nftables."""
        these = f"{{ {', '.join(map(self.address, hosts))} }}"
        ways = [f"ip saddr {these} ip daddr != {these}", f"ip daddr {these} ip saddr != {these}"]
        rules = " ".join(f"{way} {condition} drop;" for way in ways)
        chain = f"chain forward {{ type filter hook forward priority 0; {rules} }};"
        self.run(SWITCH, "nft", "-f", "-", script=f"table ip faults {{ {chain} }}\n")
        try:
            yield
        finally:
            self.run(SWITCH, "nft", "delete", "table", "ip", "faults")

    def send_single_packets(self, host: str) -> None:
        """Turns off segmentation offload, so that its packets are queued, dropped and counted one by one."""
        self.run(host, "ip", "link", "set", "eth0", "gso_max_segs", "1")

    def counters(self, hosts: list[str]) -> Counters:
        ports = set(map(self._port, hosts))
        queues = json.loads(self.run(SWITCH, "tc", "-s", "-json", "qdisc"))
        queues = [queue for queue in queues if queue["dev"] in ports and queue.get("root")]
        return Counters(*(sum(queue[key] for queue in queues) for key in ("bytes", "packets", "drops")))

    def _port(self, host: str) -> str:
        return f"port{self._numbers[host]}"

    def _plug_in(self, host: str) -> None:
        port, gateway = self._port(host), self.address(host, end=1)
        switch_end = f"""link add name {port} type veth peer name eth0 netns {self._holders[host].pid}
            address add {gateway}/24 dev {port}
            link set {port} up\n"""
        host_end = f"""link set lo up
            address add {self.address(host)}/24 dev eth0
            link set eth0 up
            route add default via {gateway}\n"""
        self.run(SWITCH, "ip", "-batch", "-", script=switch_end)
        self.run(host, "ip", "-batch", "-", script=host_end)
