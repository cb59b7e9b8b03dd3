#!/usr/bin/python3
"""Plays the boards of a small detector: sends noise over UDP, with a pulse each second, and prints where.

Usage: send_pulses.py PORT [SECONDS]. PORT is that of readout-0 on this machine. It needs NumPy.
"""

import socket
import struct
import sys
import time
import zlib

import numpy as np

LINKS, CHANNELS, SAMPLE_PERIOD_NS = 4, 8, 100_000  # As in pluck.toml.
SAMPLES = 64  # In one packet.
PULSE = np.array([100, 300, 400, 300, 100])
PACKETS_A_SECOND = 10**9 // (SAMPLES * SAMPLE_PERIOD_NS)


def main() -> None:
    address = "127.0.0.1", int(sys.argv[1])
    seconds = int(sys.argv[2]) if len(sys.argv) > 2 else 10
    random = np.random.default_rng()
    boards = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(LINKS)]
    boot, start = time.time_ns(), time.time_ns() // SAMPLE_PERIOD_NS
    for number in range(seconds * PACKETS_A_SECOND):
        count = number * SAMPLES
        values = random.normal(2000, 4, (LINKS, SAMPLES, CHANNELS))
        if number % PACKETS_A_SECOND == PACKETS_A_SECOND // 2:
            struck, channel = random.integers(LINKS), random.integers(CHANNELS)
            values[struck, : len(PULSE), channel] += PULSE
            print(f"pulse on {struck}:{channel} at {(start + count) * SAMPLE_PERIOD_NS}", flush=True)
        # A packet leaves once its last sample has been taken.
        time.sleep(max(0, (start + count + SAMPLES) * SAMPLE_PERIOD_NS - time.time_ns()) / 1e9)
        for link, board in enumerate(boards):
            fields = b"PLNK", 3, CHANNELS, link, SAMPLES, start + count, link, boot, count
            packet = struct.pack("<4sHHIIQQQQ", *fields) + values[link].round().astype("<u2").tobytes()
            board.sendto(packet + struct.pack("<I", zlib.crc32(packet)), address)


if __name__ == "__main__":
    main()
