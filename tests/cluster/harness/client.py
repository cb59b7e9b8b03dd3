"""One `pluck submit` process, and the transcript of what it was given and what it printed."""

import contextlib
import json
import signal
import subprocess
import tempfile
import threading

from checker.detector import MS, US
from checker.transcript import Transcript, outcomes

from .waiting import PATIENCE_S, eventually, now


def decision(key, t=None, before=100 * US, after=400 * US, **rest):
    """A decision line in detector time. By default it is about module 0, a moment ago."""
    if not rest.keys() & {"modules", "random", "sequential", "activity"}:
        rest["modules"] = [0]
    return {"key": key, "t": now() - 20 * MS if t is None else t, "before": before, "after": after, **rest}


def window(key, begin, end, **rest):
    return decision(key, begin, before=0, after=end - begin, **rest)


def encode(line):
    return line if isinstance(line, bytes) else json.dumps(line, ensure_ascii=False).encode()


class Client:
    """Plays `lines` from a file, or else streams what feed() is given."""

    def __init__(self, cluster, lines=None, origin=0, timeout=None, host=None, env=None):
        self._detector = cluster.detector
        self._events = []
        self._transcript = Transcript([], [], None, may_time_out=timeout is not None)
        arguments = ["submit", "-" if lines is None else self._write_file(cluster.root, lines)]
        for option, value in (("--origin", origin), ("--timeout", timeout)):
            if value is not None:
                arguments += [option, value]
        self.process = cluster.spawn(
            *arguments, host=host, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self._listener = threading.Thread(target=self._listen, daemon=True)
        self._listener.start()
        cluster.clients.append(self)

    def _write_file(self, folder, lines):
        with tempfile.NamedTemporaryFile(
            dir=folder, prefix="decisions-", suffix=".jsonl", delete=False
        ) as file:
            file.write(self._record(lines))
        return file.name

    def _record(self, lines):
        encoded, given = [encode(line) for line in lines], now()
        self._transcript.lines += [(given, line) for line in encoded]
        return b"".join(line + b"\n" for line in encoded)

    def _listen(self):
        for line in self.process.stdout:
            self._transcript.output.append(line)
            with contextlib.suppress(ValueError):  # The checker judges malformed events.
                self._events.append(json.loads(line))

    def feed(self, *lines):
        self.process.stdin.write(self._record(lines))
        self.process.stdin.flush()

    def heard(self, *kinds):
        """The events of these kinds so far."""
        return [event for event in self._events if event["event"] in kinds]

    def pause(self):
        """Returns the function that resumes it."""
        self.process.send_signal(signal.SIGSTOP)
        return lambda: self.process.send_signal(signal.SIGCONT)

    def origin(self):
        self.wait_for("start")
        return self.heard("start")[0]["origin"]

    def wait_for(self, kind, count=1, every=0.1):
        eventually(
            lambda: len(self.heard(kind)) >= count or self.process.poll() is not None,
            f"{count} {kind}",
            every=every,
        )
        self._listener.join(0 if self.process.poll() is None else None)
        assert len(self.heard(kind)) >= count, f"submit ended after {self._transcript.output[-5:]}"

    def transcript(self):
        """Ends the input, and waits for the last answer."""
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.close()
        self._transcript.exit_status = self.process.wait(PATIENCE_S)
        self._listener.join()
        return self._transcript

    def finish(self):
        return outcomes(self.transcript(), self._detector)
