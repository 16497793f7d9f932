"""One exception for each error code of the API."""

from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import ClassVar

from .results import CleanupResult, Conflict


class SnapwsError(Exception):
    """Base class. Unless the error is OutcomeUnknownError, nothing was committed or discarded."""

    code: ClassVar[str] = "internal"
    retryable: ClassVar[bool] = False
    kept_path: Path | None = None
    """The mount that a run or a with block left in place, because it may hold unsaved work."""
    kept_until: datetime | None = None
    """Set if the executor has not confirmed that kept_path has no TTL. That mount can expire from this time on."""
    committed_generation: int = 0
    """The generation of a commit that was applied before this error: an unreported one, or that of a with block."""
    _is_from_executor: bool = False
    _needs_acknowledgement: bool = False
    _concerns_earlier_request: bool = False
    _unkeyed_generation: int = 0


class NotFoundError(SnapwsError):
    code = "not_found"


class AlreadyExistsError(SnapwsError):
    code = "already_exists"


class InvalidArgumentError(SnapwsError):
    code = "invalid_argument"


class LimitExceededError(SnapwsError):
    code = "limit_exceeded"


class PermissionDeniedError(SnapwsError):
    code = "permission_denied"


class UncommittedChangesError(SnapwsError):
    """The mount was left in place. Commit it, or unmount it with discard=True."""

    code = "uncommitted_changes"


class BaseExpiredError(SnapwsError):
    """The mount's lease expired. It keeps its changes: rebase it, or commit with to_fork."""

    code = "base_expired"


class BaseDamagedError(SnapwsError):
    """The cache under the mount is damaged. It keeps its changes: check them, and copy them to a new mount."""

    code = "base_damaged"


class BaseReadFailedError(SnapwsError):
    """A read of the mount failed, or may have. It keeps its changes, which commit(to_fork=...) can save."""

    code = "base_read_failed"


class SupersededError(SnapwsError):
    """Another copy of the mount's checkpoint has committed. commit(accept_superseded=True) saves it without a merge."""

    code = "superseded"


class HistoryLostError(SnapwsError):
    """Storage lost a generation that the mount had. It keeps its files, which commit(to_fork=...) can save."""

    code = "history_lost"


class InternalError(SnapwsError):
    code = "internal"


class ConflictError(SnapwsError):
    """The commit or rebase was refused. The mount keeps its changes."""

    code = "conflict"

    def __init__(self, message: str, conflicts: Sequence[Conflict] = ()) -> None:
        super().__init__(message)
        self.conflicts = list(conflicts)


class UnavailableError(SnapwsError):
    """The request will never be applied, and can be repeated."""

    code = "unavailable"
    retryable = True


class BusyError(SnapwsError):
    code = "busy"
    retryable = True


class NoSpaceError(SnapwsError):
    code = "no_space"
    retryable = True


class OutcomeUnknownError(SnapwsError):
    """The request may be applied. Repeat a commit with the same arguments, or another call with its request_id."""

    code = "outcome_unknown"
    cleanup_result: CleanupResult | None = None
    """From cleanup, the result for the mounts before the one whose unmount got no reply."""


def note_committed(error: BaseException, generation: int) -> None:
    """Give any exception, a cancellation included, a note and the attribute committed_generation."""
    if generation and vars(error).get("committed_generation") != generation:
        error.add_note(f"the run committed generation {generation}")
        vars(error)["committed_generation"] = generation


def clear_committed(error: BaseException) -> None:
    """Remove committed_generation from an exception of a run's work, because it is not that of the run."""
    if generation := vars(error).get("committed_generation"):
        error.add_note(f"generation {generation} is that of a commit inside work; the enclosing run committed nothing")
        vars(error)["committed_generation"] = 0


def note_proposed(error: BaseException, checkpoint: str) -> None:
    """Give any exception a note and the attribute checkpoint, unless that is empty."""
    if checkpoint and vars(error).get("checkpoint") != checkpoint:
        error.add_note(f"the run proposed checkpoint {checkpoint}")
        vars(error)["checkpoint"] = checkpoint


def note_kept_mount(error: BaseException, path: Path) -> None:
    """Give any exception, a cancellation included, a note and the attribute kept_path."""
    if vars(error).get("kept_path") != path:
        error.add_note(f"the mount is kept at {str(path)!r}")
        vars(error)["kept_path"] = path
        vars(error).pop("kept_until", None)  # It is that of an inner block's mount.


def note_expiry(error: BaseException, kept_until: datetime | None) -> None:
    """Give any exception a note and the attribute kept_until, unless that is None."""
    if kept_until and vars(error).get("kept_until") != kept_until:
        error.add_note(f"the mount can expire from {kept_until.isoformat()} on, unless it is renewed with ttl=0")
        vars(error)["kept_until"] = kept_until


def note_left_mount(error: BaseException, path: Path) -> None:
    """Name a mount beside that of kept_path."""
    error.add_note(f"the mount at {str(path)!r} is left in place")


def is_mount_named(error: BaseException, path: Path) -> bool:
    return any(repr(str(path)) in note for note in getattr(error, "__notes__", ()))
