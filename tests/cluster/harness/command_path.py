"""A second way to a cluster's nodes, on which a command or its answer can be held up."""

import contextlib
import socket
import struct
import threading

from .ports import port_block
from .waiting import PATIENCE_S

HANDSHAKE_BYTES, HEADER_BYTES = 96, 24
COMMAND, COMMAND_DONE = 75, 76
# In the order of `Action` in src/format/trigger_messages.h.
ACTIONS = ["start", "roll", "phase", "exclude", "release", "retire", "mark_end", "reconfigure", "depart"]


class CommandPath(contextlib.ExitStack):
    """Commands that spawn() starts take it. It is for clusters of one host."""

    def __init__(self, cluster):
        super().__init__()
        self._cluster = cluster
        self._action, self._loses_answers = None, False
        self._caught, self._released = threading.Semaphore(0), threading.Event()
        self.callback(self.release)
        base_port = self.enter_context(port_block()).start
        self._file = cluster.other_file(base_port=base_port)
        for node in cluster.nodes().values():
            if node["role"] != "link":
                port = node["port"] - cluster.layout.base_port + base_port
                listener = self.enter_context(socket.create_server(("127.0.0.1", port)))
                self.callback(listener.shutdown, socket.SHUT_RDWR)
                _in_background(self._serve, listener, node["port"])

    def spawn(self, *arguments, **streams):
        return self._cluster.spawn(*arguments, "-c", self._file, **streams)

    def hold(self, action):
        """Such commands wait on their way to the leader until release()."""
        self._action = ACTIONS.index(action)

    def lose_answers(self):
        """A command's answer waits until release(), and then its connection breaks instead."""
        self._loses_answers = True

    def wait_until_caught(self):
        assert self._caught.acquire(timeout=PATIENCE_S), "no command came"

    def release(self):
        self._released.set()

    def _serve(self, listener, port):
        with contextlib.suppress(OSError):
            while near := listener.accept()[0]:
                try:
                    far = socket.create_connection(("127.0.0.1", port))
                except OSError:
                    near.close()
                    continue
                _in_background(self._carry, near, far)
                _in_background(self._carry, far, near)

    def _carry(self, source, sink):
        with contextlib.suppress(OSError, struct.error), source:
            left = HANDSHAKE_BYTES
            while left and (data := source.recv(left)):
                sink.sendall(data)
                left -= len(data)
            while header := source.recv(HEADER_BYTES, socket.MSG_WAITALL):
                kind, _, body, payload = struct.unpack_from("<HHII", header, 8)
                rest = source.recv(body + payload, socket.MSG_WAITALL) if body + payload else b""
                if not self._lets_pass(kind, rest):
                    break
                sink.sendall(header + rest)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def _lets_pass(self, kind, body):
        is_lost = kind == COMMAND_DONE and self._loses_answers
        is_held = kind == COMMAND and body[2] == self._action  # After a small tag and a flag.
        if self._released.is_set() or not (is_lost or is_held):
            return True
        self._caught.release()
        self._released.wait()
        return is_held


def _in_background(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()
