"""Client of snapws. It talks to one executor through its Unix socket.

with snapws.Client() as client, client.mount("notes") as mount:
    (mount.path / "plan.md").write_text("Ship it.\\n")
    print(mount.commit().generation)
"""

from ._async import AsyncClient, AsyncMount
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
    ClusterStatus,
    CommitResult,
    Conflict,
    CreateResult,
    Generation,
    Location,
    MountInfo,
    Node,
    PathRules,
    RebaseResult,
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
    "Client",
    "ClusterStatus",
    "CommitResult",
    "Conflict",
    "ConflictError",
    "CreateResult",
    "Generation",
    "InternalError",
    "InvalidArgumentError",
    "LimitExceededError",
    "Location",
    "Mount",
    "MountInfo",
    "NoSpaceError",
    "Node",
    "NotFoundError",
    "OutcomeUnknownError",
    "PathRules",
    "PermissionDeniedError",
    "RebaseResult",
    "SkippedPath",
    "SnapwsError",
    "Status",
    "UnavailableError",
    "UncommittedChangesError",
    "Workspace",
]
