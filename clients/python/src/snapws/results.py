"""The results of calls. A path inside a workspace is relative to its root, and decoded as by os.fsdecode."""

from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Literal


@dataclass(frozen=True)
class Change:
    path: str
    kind: Literal["added", "modified", "deleted"]


@dataclass(frozen=True)
class SkippedPath:
    """A path that was not saved."""

    path: str
    reason: str


@dataclass(frozen=True)
class Conflict:
    """A path that another commit changed after the mount's base."""

    path: str
    generation: int
    author: str


@dataclass(frozen=True)
class CreateResult:
    workspace: str
    generation: int
    skipped: list[SkippedPath]


@dataclass(frozen=True)
class MountInfo:
    mount_id: str
    path: Path
    workspace: str
    generation: int
    labels: dict[str, str]
    backend: str
    problem: str
    """Why the mount needs attention. Empty if it is healthy."""
    missing_bytes: int
    """The size of what the cache lacked when the mount began."""
    mounted_time: datetime


@dataclass(frozen=True)
class Status:
    generation: int
    changes: list[Change]
    skipped: list[SkippedPath]
    problem: str
    """As in MountInfo."""


@dataclass(frozen=True)
class CommitResult:
    workspace: str
    generation: int
    """The new generation. If changed is false, the mount's last accepted commit, else its base."""
    changed: bool
    attempts: int
    skipped: list[SkippedPath]
    replayed: bool
    """Whether this is the result of an earlier call with the same request_id."""


@dataclass(frozen=True)
class RebaseResult:
    generation: int
    skipped: list[SkippedPath]


@dataclass(frozen=True)
class Workspace:
    name: str
    generation: int


@dataclass(frozen=True)
class Generation:
    generation: int
    base_generation: int
    manifest: str
    author: str
    message: str
    time: datetime
    request_id: str
    tags: list[str]
    entry_count: int
    total_bytes: int


@dataclass(frozen=True)
class PathRules:
    """The globs that a workspace adds to the default path rules."""

    atomic: list[str] = field(default_factory=list)
    regenerable: list[str] = field(default_factory=list)
    exclude: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class Location:
    """An executor that has cached a generation of a workspace."""

    name: str
    zone: str
    generation: int
    complete: bool


@dataclass(frozen=True)
class Node:
    name: str
    zone: str
    state: Literal["ready", "recovering", "unreachable"]
    address: str
    applied_index: int
    membership: Literal["voter", "joining", "leaving"]


@dataclass(frozen=True)
class ClusterStatus:
    leader: str | None
    nodes: list[Node]


@dataclass(frozen=True)
class RunResult:
    base_generation: int
    generation: int
    changed: bool
    attempts: int
    """The number of deltas that storage judged."""
    executions: int
    """The number of calls of the work function."""
    skipped: list[SkippedPath]
    kept_path: Path | None
    """A mount of the run that could not be removed."""


@dataclass(frozen=True)
class KeptMount:
    path: Path
    code: str
    """The error code with which the unmount was refused."""
    message: str


@dataclass(frozen=True)
class CleanupResult:
    unmounted: list[Path]
    kept: list[KeptMount]


@dataclass(frozen=True)
class OpenMount:
    """A mount on any executor, as storage records it."""

    mount_id: str
    executor: str
    workspace: str
    generation: int
    opened_time: datetime
    labels: dict[str, str]


@dataclass(frozen=True)
class ContendedPath:
    """A path on which commits were refused."""

    workspace: str
    path: str
    conflict_count: int
    last_conflict_time: datetime


@dataclass(frozen=True)
class Progress:
    """The state of a long transfer. total_bytes is 0 if it is unknown."""

    phase: str
    done_bytes: int
    total_bytes: int
