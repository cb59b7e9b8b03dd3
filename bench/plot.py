#!/usr/bin/python3
"""Draws the plots of journal/figures-before-the-new-path.md from the CSV files in this folder."""

import csv
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

BENCH = Path(__file__).resolve().parent
Row = dict[str, str]


def read(name: str) -> list[Row]:
    with (BENCH / name).open(newline="") as file:
        return list(csv.DictReader(file))


def columns(rows: list[Row], *names: str) -> list[list[float]]:
    return [[float(row[name]) for row in rows] for name in names]


def draw_waits(axes: Axes) -> None:
    rows = read("waits.csv")
    for build, color in (("Pluck", "C0"), ("Baseline", "C1")):
        for failed, style, label in (("no", "o-", build), ("yes", "x", f"{build}, not held")):
            runs = [row for row in rows if row["build"] == build and row["failed"] == failed]
            axes.plot(*columns(runs, "offered_khz", "p99_ms"), style, color=color, label=label)
    axes.axhline(250, color="gray", linestyle=":", label="Limit of a sustained rate")
    axes.set(xlabel="Offered, kHz", ylabel="Small triggers' p99, ms", yscale="log")
    axes.set_title("mixed on wide, one machine (30 s; 8 s at 20 kHz)")
    axes.legend(loc="center")


def draw_machines(axes: Axes) -> None:
    axes.plot(*columns(read("machines.csv"), "machines", "stored_gb_per_s"), "o")
    axes.set(
        xlabel="Machines of 3 cores", ylabel="Stored with both copies, GB/s", xticks=[0, 6, 12, 24], ylim=0
    )
    axes.set_title("bulk at 200 MB/s a link (each point is a run of 6 s)")


def main() -> None:
    for name, draw in (("wait-against-rate", draw_waits), ("bytes-against-machines", draw_machines)):
        figure = Figure(figsize=(7, 4), layout="constrained")
        draw(figure.subplots())
        figure.savefig(BENCH.parent / "journal" / f"{name}.png")


if __name__ == "__main__":
    main()
