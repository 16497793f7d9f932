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
    generation_id: str = field(default="", compare=False)
    """As in CommitResult."""


@dataclass(frozen=True)
class RestoreResult:
    generation: int
    replayed: bool
    """As in CommitResult."""
    generation_id: str = field(default="", compare=False)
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
    read_tracking: str = field(default="", compare=False, kw_only=True)
    """Empty if the mount tracks no read, else "exact", or "all" if every tracked path counts as read."""
    ttl: timedelta | None = field(default=None, compare=False)
    timings: dict[str, float] = field(default_factory=dict, compare=False)
    """The milliseconds of the call mount, by phase. Empty in a list of mounts."""
    generation_id: str = field(default="", compare=False)
    """As in CommitResult."""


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
    merged_paths: list[str] = field(default_factory=list)
    """The files of commit_files or put whose saved content may have another commit's changes. Read them again."""
    warnings: list[str] = field(default_factory=list)
    """Effects that the caller may not expect, such as a move of the workspace to another Git branch."""
    repeated: bool = False
    """Whether this call saved nothing, and reports the mount's previous commit, whose caller may have that result."""


@dataclass(frozen=True)
class RebaseResult:
    generation: int
    skipped: list[SkippedPath]
    generation_id: str = field(default="", compare=False)
    """As in CommitResult."""


@dataclass(frozen=True)
class Workspace:
    name: str
    generation: int
    expires_time: datetime | None = None
    """Set for a fork with a TTL."""
    labels: dict[str, str] = field(default_factory=dict, hash=False)
    created_time: datetime | None = field(default=None, compare=False)
    """None if generation 1 was collected before format version 4."""
    commit_time: datetime | None = field(default=None, compare=False)
    source: str = field(default="", compare=False)
    """What fork made the workspace from, since format version 4. It is the name at that time."""
    source_generation: int = field(default=0, compare=False)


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
    generation_id: str = field(default="", compare=False)
    """As in CommitResult."""
    subject: str = ""
    """The subject of the token that made it. Unlike author, a caller cannot choose it."""
    source: str = field(default="", kw_only=True)
    """As in Workspace, for generation 1."""
    source_generation: int = field(default=0, kw_only=True)


@dataclass(frozen=True)
class MergeRule:
    """The merge mode of the paths that match a glob."""

    glob: str
    mode: Literal["text", "union", "json", "json-unordered", "none"]


GitCheckout = Literal["shared", "private"]


@dataclass(frozen=True)
class PathRules:
    """The globs that a workspace adds to the default path rules."""

    atomic: list[str] = field(default_factory=list)
    regenerable: list[str] = field(default_factory=list)
    exclude: list[str] = field(default_factory=list)
    merge: list[MergeRule] = field(default_factory=list)
    """The last matching rule says how a path is merged, with or without a merge argument."""
    track_reads: list[str] = field(default_factory=list, kw_only=True)
    """As in mount, for every new mount. Only update_configuration sets it and the next three."""
    git_checkout: GitCheckout = field(default="shared", kw_only=True)
    """A private checkout of another branch saves its refs and objects, and not its HEAD, index and tracked files."""
    git_shared: list[str] = field(default_factory=list, kw_only=True)
    """These paths are saved from the work tree of a private checkout too."""
    regenerable_if_ignored: list[str] = field(default_factory=list, kw_only=True)
    """A match is regenerable if a .gitignore of the mount's base ignores it, and Git tracks nothing there."""
    max_bytes: int = 0
    """The limit of set_max_bytes, or 0. set_rules ignores it."""
    labels: dict[str, str] = field(default_factory=dict)
    """Those of update_labels. set_rules ignores them."""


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
    state: Literal["ready", "recovering", "waiting", "unreachable", "diverged", "invalid_certificate"]
    address: str
    applied_index: int
    membership: Literal["voter", "joining", "leaving", "demoted"]
    cell: int = 0


@dataclass(frozen=True)
class CellStatus:
    cell: int
    leader: str | None
    problem: str | None


@dataclass(frozen=True)
class ClusterStatus:
    leader: str | None
    """That of cell 0."""
    nodes: list[Node]
    problem: str | None = None
    """The nodes without which restarted nodes cannot start, and what an operator can do."""
    cells: list[CellStatus] = field(default_factory=list)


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
    kept_until: datetime | None = None
    """Set if the executor has not confirmed that kept_path has no TTL. That mount can expire from this time on."""
    generation_id: str = field(default="", compare=False)
    """As in CommitResult."""
    checkpoint: str = ""
    """The ID of the proposal of a run with propose. generation is then the run's base."""
    warnings: list[str] = field(default_factory=list)
    """As in CommitResult."""


@dataclass(frozen=True)
class AbortResult:
    aborted: bool
    """False if the mount had no request."""
    request_id: str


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
