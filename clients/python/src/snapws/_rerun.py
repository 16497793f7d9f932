"""A whole run: mount, work, commit and unmount, repeated in turn after a conflict."""

import contextlib
import functools
import math
import os
import tempfile
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import TypedDict, TypeVar

from . import _operations as operations
from . import errors
from ._protocol import Operation, Reservation, RestartTimeout, StrPath, Work
from .results import CommitResult, MountInfo, RunResult

T = TypeVar("T")

_LATE_UNMOUNT_SECONDS = 2.0
"""Bounds the clean-up after a cancellation or an interrupt."""


class MountOptions(TypedDict, total=False):
    """The arguments of mount that a run takes."""

    generation: int
    read_only: bool
    lazy: bool
    owner: tuple[int, int]
    labels: Mapping[str, str]


class CommitOptions(TypedDict, total=False):
    """The arguments of commit that a run takes."""

    message: str
    author: str
    merge: operations.MergeMode
    require_unchanged: Collection[StrPath]
    require_head: bool
    allow_open_files: bool
    to_fork: str
    request_id: str


def run(
    workspace: str,
    work: Callable[[MountInfo], object],
    *,
    retries: int = 0,
    mount: MountOptions | None = None,
    commit: CommitOptions | None = None,
    scratch_directory: StrPath | None = None,
) -> Operation[RunResult]:
    """Mount workspace, call work, commit unless it raises, and unmount. The timeout bounds each call, and not work.

    After a conflict, up to retries times, wait for a turn on the conflicting paths and call work on a new snapshot.
    Unsaved work is discarded only when a later execution supersedes it: the exception names the mount that is kept.
    """
    if retries > 0 and mount and mount.get("generation"):
        raise errors.InvalidArgumentError("a rerun needs the newest snapshot, so retries excludes a generation")
    state = _Run(workspace, work, mount or {}, commit or {}, Path(scratch_directory or tempfile.gettempdir()))
    try:
        while True:
            with contextlib.ExitStack() as turn:
                reservation = yield from state.reserve_turn(turn)
                result = yield from state.execute(reservation, is_last=state.execution_count >= retries)
            if result:
                return result
    except GeneratorExit:
        raise
    except BaseException as error:
        if state.kept_path:
            errors.note_kept_mount(error, state.kept_path)
        raise


def _restart_timeout(operation: Operation[T], max_seconds: float = math.inf) -> Operation[T]:
    yield RestartTimeout(max_seconds)
    return (yield from operation)


class _Run:
    def __init__(
        self,
        workspace: str,
        work: Callable[[MountInfo], object],
        mount_options: MountOptions,
        commit_options: CommitOptions,
        scratch_directory: Path,
    ) -> None:
        self._workspace, self._work, self._scratch_directory = workspace, work, scratch_directory
        self._mount_options, self._commit_options = mount_options, commit_options
        self._contended_paths: set[str] = set()
        self._refusal_count = self.execution_count = 0
        self.kept_path: Path | None = None

    def reserve_turn(self, turn: contextlib.ExitStack) -> Operation[Reservation | None]:
        if self._contended_paths:
            # Without a turn the rerun is still correct, and only more likely to conflict.
            with contextlib.suppress(errors.SnapwsError):
                reserve = operations.reserve(self._workspace, sorted(self._contended_paths))
                return turn.enter_context((yield from _restart_timeout(reserve)))
        return None

    def execute(self, reservation: Reservation | None, *, is_last: bool) -> Operation[RunResult | None]:
        """Make one execution, and return None if another must follow."""
        path = self._scratch_directory / f"snapws-run-{os.urandom(8).hex()}"
        mount = yield from self._mount(path)
        self.execution_count += 1
        is_committing = False
        try:
            yield Work(functools.partial(self._work, mount))
            is_committing = True
            commit = yield from self._commit(mount, reservation, is_last)
        except GeneratorExit:
            raise
        except BaseException as error:
            is_cancelled = not isinstance(error, Exception)
            max_seconds = _LATE_UNMOUNT_SECONDS if is_cancelled else math.inf
            # Only its mount can resolve a commit whose outcome is unknown.
            is_needed = is_cancelled or isinstance(error, errors.ConflictError | errors.OutcomeUnknownError)
            if (is_committing and is_needed) or not (yield from _try_unmount(path, max_seconds)):
                yield from self._replace_kept_mount(path, max_seconds)
            if is_last or not is_committing or not isinstance(error, errors.ConflictError):
                raise
            self._refusal_count += 1
            self._contended_paths.update(conflict.path for conflict in error.conflicts)
            return None
        yield from self._replace_kept_mount(None if (yield from _try_unmount(path)) else path)
        attempts = self._refusal_count + commit.attempts
        return RunResult(
            mount.generation,
            commit.generation,
            commit.changed,
            attempts,
            self.execution_count,
            commit.skipped,
            self.kept_path,
        )

    def _mount(self, path: Path) -> Operation[MountInfo]:
        try:
            return (yield from _restart_timeout(operations.mount(self._workspace, path, **self._mount_options)))
        except errors.OutcomeUnknownError as error:
            # The work has not started, so no commit is in doubt.
            yield from _try_unmount(path)
            raise errors.UnavailableError(f"mount {str(path)!r}: {error}") from error

    def _commit(self, mount: MountInfo, reservation: Reservation | None, is_last: bool) -> Operation[CommitResult]:
        if self._mount_options.get("read_only"):
            return CommitResult(self._workspace, mount.generation, False, 0, [], False)
        commit = operations.commit(mount.path, reservation=reservation, provisional=not is_last, **self._commit_options)
        return (yield from _restart_timeout(commit))

    def _replace_kept_mount(self, path: Path | None, max_seconds: float = math.inf) -> Operation[None]:
        superseded, self.kept_path = self.kept_path, path
        if superseded and not (yield from _try_unmount(superseded, max_seconds, discard=True)):
            self.kept_path = path or superseded


def _try_unmount(path: Path, max_seconds: float = math.inf, *, discard: bool = False) -> Operation[bool]:
    """Return whether no mount remains at path."""
    try:
        yield from _restart_timeout(operations.unmount(path, discard=discard), max_seconds)
    except errors.SnapwsError as error:
        return isinstance(error, errors.NotFoundError)
    return True
