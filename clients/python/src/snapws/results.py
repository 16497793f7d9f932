"""The results of calls. A path inside a workspace is relative to its root, and decoded as by os.fsdecode."""

from dataclasses import dataclass, field
from datetime import datetime, timedelta
from pathlib import Path
from typing import Literal


@dataclass(frozen=True)
class Change:
    path: str
    kind: Literal["added", "modified", "deleted", "touched"]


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
    labels: dict[str, str] = field(default_factory=dict, hash=False)
    """The labels of the mount that committed generation."""


@dataclass(frozen=True)
class CreateResult:
    workspace: str
    generation: int
    skipped: list[SkippedPath]
    replayed: bool = False
    """As in CommitResult."""


@dataclass(frozen=True)
class RestoreResult:
    generation: int
    replayed: bool
    """As in CommitResult."""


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
    replayed: bool = field(default=False, compare=False)
    """Whether an earlier call with the same request_id made the mount."""
    mount_socket: Path | None = None
    complete: bool = field(default=True, compare=False)
    """Whether no content is missing, so that the mount needs no network."""
    size_limit: int = 0
    """The bytes that the run may write, or 0 for no limit."""
    cgroup: Path | None = None
    checkpoint: str = ""
    """The one that the mount resumed, if any."""
    ttl: timedelta | None = field(default=None, compare=False)
    timings: dict[str, float] = field(default_factory=dict, compare=False)
    """The milliseconds of the call mount, by phase. Empty in a list of mounts."""


@dataclass(frozen=True)
class ProtectedPaths:
    directories: list[Path]
    """The executor's own directories, and every mount."""
    sockets: list[Path]
    """Every mount socket."""


@dataclass(frozen=True)
class Comparison:
    generation: int
    """The newest generation or the first, if it has the directory's content. Otherwise 0."""
    different_path: str
    """If generation is 0, the first path that differs from the newest generation."""
    skipped: list[SkippedPath] = field(default_factory=list)
    """What an import of the directory leaves out."""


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
    timings: dict[str, float] = field(default_factory=dict, compare=False)
    """The milliseconds of this call, by phase."""
    generation_id: str = field(default="", compare=False)
    """Set only by put, for a later put or watch that names generation."""


@dataclass(frozen=True)
class RebaseResult:
    generation: int
    skipped: list[SkippedPath]


@dataclass(frozen=True)
class Workspace:
    name: str
    generation: int
    expires_time: datetime | None = None
    """Set for a fork with a TTL."""


@dataclass(frozen=True)
class DeletedWorkspace:
    name: str
    workspace_id: str
    generation: int
    deleted_time: datetime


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
    labels: dict[str, str] = field(default_factory=dict)
    """The labels of the mount that committed it."""


@dataclass(frozen=True)
class MergeRule:
    """The merge mode of the paths that match a glob."""

    glob: str
    mode: Literal["text", "union", "json", "none"]


@dataclass(frozen=True)
class PathRules:
    """The globs that a workspace adds to the default path rules."""

    atomic: list[str] = field(default_factory=list)
    regenerable: list[str] = field(default_factory=list)
    exclude: list[str] = field(default_factory=list)
    merge: list[MergeRule] = field(default_factory=list)
    """The last matching rule says how a path is merged, with or without a merge argument."""
    max_bytes: int = 0
    """The limit of set_max_bytes, or 0. set_rules ignores it."""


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
    state: Literal["ready", "recovering", "unreachable", "diverged", "invalid_certificate"]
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
    replayed: bool = False
    """Whether generation is that of an earlier commit with the same request_id, so that this run saved nothing."""
    conflicts: list[Conflict] = field(default_factory=list, compare=False)
    """Those that refused the commits of earlier executions."""
    timings: dict[str, float] = field(default_factory=dict, compare=False)
    """The milliseconds of mount, command, commit, reservation and unmount, summed over the executions."""
    left_paths: list[Path] = field(default_factory=list)
    """The mounts other than kept_path that could not be removed. They keep their TTL."""


@dataclass(frozen=True)
class KeptMount:
    path: Path
    code: str
    """The error code with which the unmount was refused."""
    message: str


@dataclass(frozen=True)
class UnreportedCommit:
    """A mount's last commit, whose result no caller had received when the mount ended."""

    applied: bool
    """False for a commit that never will be. generation is then 0."""
    request_id: str
    workspace: str
    generation: int
    replayed: bool


@dataclass(frozen=True)
class CleanupResult:
    unmounted: list[Path]
    kept: list[KeptMount]
    unreported_commits: list[UnreportedCommit] = field(default_factory=list)
    """Those of the unmounted mounts."""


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
