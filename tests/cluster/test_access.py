"""Without the credentials a peer gets nothing. Each attempt is also made with them, as a control."""

import hmac
import http.client
import json
import os
import socket
import ssl
import struct
import subprocess

import pytest

from harness import processes
from harness.client import decision
from harness.waiting import PATIENCE_S

LOOPBACK = "127.0.0.1"
# From the base port, as docs/reference/configuration.md lists them.
WEB_OFFSET, ETCD_OFFSETS = 1, (5, 8, 11)


def crc64(data, start):
    crc = start ^ (2**64 - 1)
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0xC96C5795D7870F42 if crc & 1 else 0)
    return crc ^ (2**64 - 1)


def ask_report():
    """A frame of kind 1 with an empty body, as src/net/frame.h lays it out."""
    fields = struct.pack("<QHHII", 0, 1, 0, 0, 0)
    return fields + struct.pack("<I", crc64(fields, 0xF7A3) % 2**32)


@pytest.fixture
def foreign(configured):
    """The credentials of another cluster."""
    other = configured()
    other.pluck("credentials")
    return other.root / "state" / "credentials"


def answer_to_a_question(port, credentials):
    """Unlike Pluck's own client, this one goes on to ask whatever it thinks of the node's proof."""
    with socket.create_connection((LOOPBACK, port), PATIENCE_S) as connection:
        with connection.makefile("rb") as stream:
            theirs = stream.read(64)
            ours = theirs[:48] + os.urandom(16)
            connection.sendall(ours)
            assert len(stream.read(32)) == 32
            proof = hmac.digest(
                (credentials / "secret").read_bytes().strip(), bytes(8) + ours + theirs, "sha256"
            )
            try:
                connection.sendall(proof + ask_report())
                return stream.read(10)[8:]  # The kind of the answer.
            except ConnectionError:
                return b""


def tls(credentials=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if credentials:
        context.load_cert_chain(credentials / "client.pem", credentials / "client.key")
    return context


def etcd_obeys(connection, method, path, body=None):
    try:
        connection.request(method, path, body)
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


def test_one_host_listens_on_loopback_only(cluster):
    addresses = processes.listening_addresses(cluster.processes())
    assert len(addresses) == 21 and {address for address, _ in addresses} == {"0100007F"}


def test_no_node_answers_a_peer_with_other_credentials(cluster, foreign):
    base = cluster.layout.base_port
    not_pluck_s = {base + WEB_OFFSET} | {base + offset + n for offset in ETCD_OFFSETS for n in (1, 2)}
    ports = set(cluster.listening_ports()) - not_pluck_s
    assert len(ports) == len(cluster.nodes()) - len(cluster.names("link"))
    for port in ports:
        assert answer_to_a_question(port, cluster.root / "state" / "credentials") == struct.pack("<H", 2)
        assert answer_to_a_question(port, foreign) == b""


def test_etcd_serves_only_the_cluster_s_own_certificates(cluster, foreign):
    own = tls(cluster.root / "state" / "credentials")
    read = (1, "POST", "/v3/kv/range", '{"key":"dGVzdA=="}')
    write = (1, "POST", "/v3/kv/put", '{"key":"dGVzdA==","value":"dGVzdA=="}')
    for offset in ETCD_OFFSETS:
        for after, *request in (read, write, (2, "GET", "/members")):
            place = {
                "host": LOOPBACK,
                "port": cluster.layout.base_port + offset + after,
                "timeout": PATIENCE_S,
            }
            assert etcd_obeys(http.client.HTTPSConnection(**place, context=own), *request)
            assert not etcd_obeys(http.client.HTTPSConnection(**place, context=tls(foreign)), *request)
            assert not etcd_obeys(http.client.HTTPSConnection(**place, context=tls()), *request)
            assert not etcd_obeys(http.client.HTTPConnection(**place), *request)


def test_commands_without_the_credentials_neither_read_submit_nor_control(cluster, foreign):
    assert cluster.results(decision("secret-key")) == ["saved"]
    (cluster.root / "d.jsonl").write_text('{"key":"k","t":0,"before":1,"after":1,"modules":"all"}\n')
    for folder in (foreign.parent, cluster.root / "empty"):
        config = cluster.root / "stranger.toml"
        config.write_text(cluster.layout.toml().replace('"state"', f'"{folder}"'))
        for command in (["get", "--run", 1, 1], ["submit", "d.jsonl"], ["run", "stop"], ["run", "pause"]):
            done = cluster.pluck(*command, "-c", config, expect=1)
            assert "credentials" in done.stderr and not done.stdout
    assert cluster.results(decision("still running")) == ["saved"]
    assert len(cluster.check().records()) == 2


@pytest.mark.parametrize("source", ["d.jsonl", "-"])
def test_a_submit_that_is_refused_after_its_start_ends_with_the_cause(cluster, foreign, source):
    """The file has been played when the nodes first answer, and the stream stays open."""
    line = b'{"key":"k","t":0,"before":1,"after":1,"modules":"all"}\n'
    (cluster.root / "d.jsonl").write_bytes(line)
    config = cluster.root / "stranger.toml"
    config.write_text(cluster.layout.toml().replace('"state"', f'"{foreign.parent}"'))
    resume = cluster.pause(*cluster.names("trigger"))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    player = cluster.spawn("submit", source, "-c", config, **pipes)
    assert json.loads(player.stdout.readline())["event"] == "start"
    resume()
    assert player.wait(PATIENCE_S) == 1
    assert b"credentials" in player.stderr.read()
    assert [json.loads(event)["event"] for event in player.stdout] == (["unknown"] if source != "-" else [])
