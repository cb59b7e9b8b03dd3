"""A program that joins two new tap devices by a cable which takes a fixed time. Not every kernel has netem.

Its arguments are their names and the seconds. It prints a line once they exist, and ends with its input.
"""

import collections
import contextlib
import fcntl
import os
import select
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TAP, IFF_NO_PI = 0x0002, 0x1000
LARGEST_FRAME = 2048


def make_tap(name):
    tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI))
    return tap


def carry(this, that, delay_s):
    other, on_the_way = {this: that, that: this}, collections.deque()
    while True:
        wait = max(0, on_the_way[0][0] - time.monotonic()) if on_the_way else None
        ready, _, _ = select.select([0, this, that], [], [], wait)
        if 0 in ready:
            return
        for tap in ready:
            with contextlib.suppress(BlockingIOError):
                while True:
                    on_the_way.append((time.monotonic() + delay_s, other[tap], os.read(tap, LARGEST_FRAME)))
        while on_the_way and on_the_way[0][0] <= time.monotonic():
            _, tap, frame = on_the_way.popleft()
            with contextlib.suppress(OSError):  # It is not up yet.
                os.write(tap, frame)


if __name__ == "__main__":
    taps = make_tap(sys.argv[1]), make_tap(sys.argv[2])
    # A cable waits for no processor. TCP would take such waits for a narrow path, and slow down for long.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    print(flush=True)
    carry(*taps, float(sys.argv[3]))
