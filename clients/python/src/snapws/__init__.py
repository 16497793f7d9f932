"""Client of snapws. It talks to one executor through its Unix socket.

with snapws.Client() as client, client.mount("notes") as mount:
    (mount.path / "plan.md").write_text("Ship it.\\n")
    print(mount.commit().generation)
"""

from ._async import AsyncClient, AsyncMount
from ._protocol import Reservation
from ._rerun import CommitOptions, MountOptions
from ._sync import Client, Mount
from .errors import (
    AlreadyExistsError,
    BaseExpiredError,
    BusyError,
    ConflictError,
    InternalError,
    InvalidArgumentError,
    LimitExceededError,
    NoSpaceError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    SnapwsError,
    UnavailableError,
    UncommittedChangesError,
)
from .results import (
    Change,
    CleanupResult,
    ClusterStatus,
    CommitResult,
    Conflict,
    ContendedPath,
    CreateResult,
    Generation,
    KeptMount,
    Location,
    MountInfo,
    Node,
    OpenMount,
    PathRules,
    Progress,
    RebaseResult,
    RunResult,
    SkippedPath,
    Status,
    Workspace,
)

__all__ = [
    "AlreadyExistsError",
    "AsyncClient",
    "AsyncMount",
    "BaseExpiredError",
    "BusyError",
    "Change",
    "CleanupResult",
    "Client",
    "ClusterStatus",
    "CommitOptions",
    "CommitResult",
    "Conflict",
    "ConflictError",
    "ContendedPath",
    "CreateResult",
    "Generation",
    "InternalError",
    "InvalidArgumentError",
    "KeptMount",
    "LimitExceededError",
    "Location",
    "Mount",
    "MountInfo",
    "MountOptions",
    "NoSpaceError",
    "Node",
    "NotFoundError",
    "OpenMount",
    "OutcomeUnknownError",
    "PathRules",
    "PermissionDeniedError",
    "Progress",
    "RebaseResult",
    "Reservation",
    "RunResult",
    "SkippedPath",
    "SnapwsError",
    "Status",
    "UnavailableError",
    "UncommittedChangesError",
    "Workspace",
]
