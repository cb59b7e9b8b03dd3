"""Pluck's client: run control, decisions, the busy state, records, waveforms, peeks and hits. Start from
Cluster or Archive.

Times are integer nanoseconds, and detector time counts from the Unix epoch. Cluster.now() reads it.
"""

from ._archive import Archive
from ._cluster import Cluster
from ._decisions import Activity, Decision, Hit, Outcome, Random, Sequential
from ._errors import BadInput, Busy, PluckError
from ._hits import Hits, Slice, Unsearched
from ._peeks import Peek, PeekBatch, Region
from ._records import Detector, Gap, Query, Record, Waveforms
from ._state import BusyState, Run, RunState
from ._submitter import Batch, Submitter

__all__ = [
    "Activity",
    "Archive",
    "BadInput",
    "Batch",
    "Busy",
    "BusyState",
    "Cluster",
    "Decision",
    "Detector",
    "Gap",
    "Hit",
    "Hits",
    "Outcome",
    "Peek",
    "PeekBatch",
    "PluckError",
    "Query",
    "Random",
    "Record",
    "Region",
    "Run",
    "RunState",
    "Sequential",
    "Slice",
    "Submitter",
    "Unsearched",
    "Waveforms",
]
