"""A whole run: mount, work, commit and unmount, repeated under a reservation after a conflict."""

import contextlib
import functools
import os
import re
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from datetime import datetime
from pathlib import Path
from typing import Any, TypedDict, TypeVar, cast

from . import _checkpoints, errors
from . import _operations as operations
from ._protocol import Duration, Operation, Reservation, RestartTimeout, Shielded, StrPath, Work
from ._runroot import create_run_root
from ._scope import Scope
from .results import CommitResult, Conflict, MountInfo, RunResult

T = TypeVar("T")


class MountOptions(TypedDict, total=False):
    """The arguments of mount that a run takes."""

    generation: int
    read_only: bool
    complete: bool
    lazy: bool
    size_limit: int
    owner: tuple[int, int]
    labels: Mapping[str, str]
    checkpoint: str
    track_reads: Collection[str]
    ttl: Duration
    on_expiry: operations.Expiry


class CommitOptions(TypedDict, total=False):
    """The arguments of commit that a run takes."""

    message: str
    author: str
    merge: operations.MergeMode
    require_unchanged: Collection[StrPath]
    require_head: bool
    save: Collection[StrPath]
    omit: Collection[StrPath]
    allow_open_files: bool
    accept_superseded: bool
    accept_stale_reads: bool
    accept_torn_files: bool
    to_fork: str
    request_id: str
    replayed_changes: operations.ReplayedChanges
    """The default is "skip"."""


Options = TypeVar("Options", MountOptions, CommitOptions)
_LIST_OPTIONS = ("track_reads", "require_unchanged", "save", "omit", "paths")
_RETENTION_ADVICE = r'(?s)\s((The mount( at "[^\n]*")?|It) keeps its|The changes are still in) .*'
"""The end of an executor's refusal, which says how to save the changes that the mount retains."""


def run(
    workspace: str,
    work: Callable[[MountInfo], object],
    *,
    retries: int = 0,
    mount: MountOptions | None = None,
    commit: CommitOptions | None = None,
    scratch_directory: StrPath | None = None,
    discard_on_failure: bool = False,
    propose: bool = False,
) -> Operation[RunResult]:
    """Mount workspace, call work, commit unless it raises, and unmount. The timeout bounds each mount and commit.

    After a conflict, up to retries times, reserve the conflicting paths and call work on a new snapshot.
    No rerun follows work that has saved a commit without a request_id.
    Unsaved work is discarded only when a later execution, whose work has returned, supersedes it.
    An earlier commit with the same request_id supersedes it too. If that is known at the start, work is not called.
    An exception names the mount that is kept. Its committed_generation is never that of a commit inside work.
    discard_on_failure keeps no mount after an exception, unless the outcome of the commit or proposal is unknown.
    After OutcomeUnknownError, call commit on its kept_path with the same commit options, or checkpoint with propose.
    The preconditions in commit hold for every commit of a mount, also a later one, except through its mount socket.
    Each mount has a TTL, by default an hour, which is renewed. The one that is kept loses it.
    scratch_directory holds the mounts. The default is this user's run root, which isolated runs cannot reach.
    propose ends with a proposal for merge in place of a commit. commit may then have only preconditions.
    """
    has_commit_option = bool((commit or {}).keys() - {"require_unchanged", "require_head"})
    if propose and (has_commit_option or retries > 0 or (mount and mount.get("read_only"))):
        raise errors.InvalidArgumentError(
            "a run that proposes makes no commit, so it cannot be read-only, "
            "and takes no retries and no commit option but preconditions; pass those to merge"
        )
    if retries > 0 and mount and (mount.get("generation") or mount.get("checkpoint")):
        raise errors.InvalidArgumentError(
            "a rerun needs the newest snapshot, so retries excludes a generation and a checkpoint"
        )
    mount, commit = _copy_options(mount or MountOptions()), _copy_options(commit or CommitOptions())
    preconditions = commit.get("require_unchanged", ()), commit.get("require_head", False)
    if mount.get("read_only") and any(preconditions):
        raise errors.InvalidArgumentError(
            "a read-only run makes no commit, so nothing would check its preconditions; use check inside the run"
        )
    if (request_id := commit.get("request_id")) and not mount.get("read_only"):
        first = yield from operations.look_up_run(workspace, request_id, commit.get("to_fork", ""), *preconditions)
        if first:
            return first
    state = _Run(
        workspace, work, mount, commit, Path(scratch_directory or create_run_root()).absolute(), proposes=propose
    )
    try:
        while True:
            with contextlib.ExitStack() as stack:
                reservation = yield from state.reserve_paths(stack)
                result = yield from state.execute(reservation, is_last=state.execution_count >= retries)
            if result:
                return result
    except GeneratorExit:
        raise
    except BaseException as error:
        if not state.is_forked():
            yield Shielded(state.end_with_error(error, discards=discard_on_failure), error)
        raise
    finally:
        state.stop_renewals()


def _copy_options(options: Options) -> Options:
    """Make a list of each iterable, because every execution needs its items, and an iterator has one pass."""
    copies = {
        name: list(value) if name in _LIST_OPTIONS and not isinstance(value, str | None) else value
        for name, value in cast(Mapping[str, Any], options).items()
    }
    return cast(Options, copies)


def _restart_timeout(operation: Operation[T]) -> Operation[T]:
    yield RestartTimeout()
    return (yield from operation)


class _Run:
    def __init__(
        self,
        workspace: str,
        work: Callable[[MountInfo], object],
        mount_options: MountOptions,
        commit_options: CommitOptions,
        scratch_directory: Path,
        *,
        proposes: bool,
    ) -> None:
        self._proposes, self._checkpoint = proposes, ""
        self._workspace, self._work, self._scratch_directory = workspace, work, scratch_directory
        self._mount_options: MountOptions = {"ttl": operations.DEFAULT_TTL, **mount_options}
        self._commit_options = commit_options
        self._is_checkpoint_copy = bool(mount_options.get("read_only") and mount_options.get("checkpoint"))
        """The changes of a read-only mount are those of its checkpoint, which stays."""
        self.scopes: dict[Path, Scope] = {}
        self._process_id = os.getpid()
        self._is_outcome_unknown = False
        self._is_work_complete = True
        """False from the call of work until it returns. An incomplete execution supersedes no earlier one."""
        self._committed_generation = 0
        self._contended_paths: set[str] = set()
        self._refusal_count = self.execution_count = 0
        self.kept_path: Path | None = None
        self._kept_until: datetime | None = None
        self._left_paths: list[Path] = []
        """The mounts that stay beside kept_path. They keep their TTL."""
        self._conflicts: list[Conflict] = []
        self._timings: dict[str, float] = {}

    def is_forked(self) -> bool:
        """Return whether this is a child that work has forked. Its exception, such as SystemExit, ends no mount."""
        return os.getpid() != self._process_id

    @contextlib.contextmanager
    def _measure(self, phase: str) -> Iterator[None]:
        start = time.monotonic()
        try:
            yield
        finally:
            self._timings[phase] = round(self._timings.get(phase, 0) + (time.monotonic() - start) * 1000, 3)

    def reserve_paths(self, stack: contextlib.ExitStack) -> Operation[Reservation | None]:
        if self._contended_paths:
            # Without a reservation the rerun is still correct, and only more likely to conflict.
            with self._measure("reservation"), contextlib.suppress(errors.SnapwsError):
                yield RestartTimeout(is_unlimited=True)  # The wait lasts as long as the earlier reruns.
                reservation = yield from operations.reserve(self._workspace, sorted(self._contended_paths))
                return stack.enter_context(reservation)
        return None

    def execute(self, reservation: Reservation | None, *, is_last: bool) -> Operation[RunResult | None]:
        """Make one execution, and return None if another must follow."""
        path = self._scratch_directory / f"snapws-run-{os.urandom(8).hex()}"
        with self._measure("mount"):
            mount = yield from self._mount(path, reservation)
        path = mount.path
        self.execution_count += 1
        self._is_work_complete = False
        self.scopes[path] = Scope(mount)
        try:
            yield from self.scopes[path].start_renewals()
            with self._measure("command"):
                yield Work(functools.partial(self._work, mount))
            self._is_work_complete = True
            with self._measure("commit"):
                commit = (
                    yield from self._propose(mount) if self._proposes else self._commit(mount, reservation, is_last)
                )
        except GeneratorExit:
            raise
        except BaseException as error:
            if self.is_forked():
                raise
            if not self._is_work_complete:
                errors.clear_committed(error)
            yield Shielded(self._end_failed_execution(mount, path, error if self._is_work_complete else None), error)
            if is_last or not self._is_work_complete or not isinstance(error, errors.ConflictError):
                raise
            if error._unkeyed_generation:
                error.args = (
                    f"no rerun follows, because the run has committed generation {error._unkeyed_generation} "
                    f"without a request ID, and would commit that again: {error}",
                )
                raise
            self._refusal_count += 1
            self._conflicts += error.conflicts
            self._contended_paths.update(conflict.path for conflict in error.conflicts)
            return None
        with self._measure("unmount"):
            yield Shielded(self._end_saved_execution(path, commit))
        attempts = self._refusal_count + commit.attempts
        return RunResult(
            mount.generation,
            commit.generation,
            commit.changed,
            attempts,
            self.execution_count,
            commit.skipped,
            self.kept_path,
            commit.replayed,
            self._conflicts,
            self._timings,
            self._left_paths,
            kept_until=self._kept_until,
            generation_id=commit.generation_id,
            checkpoint=self._checkpoint,
            warnings=commit.warnings,
        )

    def _end_saved_execution(self, path: Path, commit: CommitResult) -> Operation[None]:
        self._committed_generation = commit.generation if commit.changed else 0
        is_superseded = commit.replayed and bool(self._commit_options.get("request_id"))
        failure = yield from self._try_unmount(
            path, discard=is_superseded or self._is_checkpoint_copy or self._proposes
        )
        yield from self._replace_kept_mount(path if failure else None)
        yield from self._confirm_kept_mount()

    def _confirm_kept_mount(self) -> Operation[None]:
        if self.kept_path and (scope := self.scopes.get(self.kept_path)):
            may_exist, self._kept_until = yield from _restart_timeout(scope.confirm_kept())
            if not may_exist:
                self.kept_path = None

    def _end_failed_execution(
        self, mount: MountInfo, path: Path, commit_error: BaseException | None
    ) -> Operation[None]:
        # Any exception but the executor's answer can have interrupted a commit that is applied.
        is_interrupted = commit_error is not None and not isinstance(commit_error, errors.SnapwsError)
        if is_interrupted and not self._proposes and not self._commit_options.get("to_fork"):
            # If nothing is left to save, another commit only reports the result of the interrupted one.
            with contextlib.suppress(Exception):
                if not (yield from operations.get_status(path)).changes:
                    yield from self._end_saved_execution(path, (yield from self._commit(mount, None, is_last=True)))
                    return
        # Only its mount can resolve a commit whose outcome is unknown.
        self._is_outcome_unknown = is_interrupted or isinstance(commit_error, errors.OutcomeUnknownError)
        if self._is_outcome_unknown or isinstance(commit_error, errors.ConflictError):
            yield from self._replace_kept_mount(path)
        elif (yield from self._try_unmount(path, discard=self._is_checkpoint_copy)):
            if self._is_work_complete:
                yield from self._replace_kept_mount(path)
            else:
                self._add_left_mount(path)

    def _add_left_mount(self, path: Path) -> None:
        """Record a mount that stays, and that supersedes no other."""
        if self.kept_path:
            self._left_paths.append(path)
        else:
            self.kept_path = path

    def end_with_error(self, error: BaseException, *, discards: bool) -> Operation[None]:
        """Discard the kept mount, or hand it over to the caller."""
        errors.note_committed(error, self._committed_generation)
        errors.note_proposed(error, self._checkpoint)
        if discards and not self._is_outcome_unknown:
            yield from self._discard_mounts(error)
        yield from self._confirm_kept_mount()
        if self.kept_path:
            errors.note_kept_mount(error, self.kept_path)
            errors.note_expiry(error, self._kept_until)
        for path in self._left_paths:
            errors.note_left_mount(error, path)

    def _discard_mounts(self, error: BaseException) -> Operation[None]:
        for path in self._left_paths.copy():
            if not (yield from self._try_unmount(path, discard=True)):
                self._left_paths.remove(path)
        if self.kept_path and not (yield from self._try_unmount(self.kept_path, discard=True)):
            self.kept_path = None
            if self._is_work_complete and isinstance(error, errors.SnapwsError):
                cause = re.sub(_RETENTION_ADVICE, "", str(error))
                error.args = (f"{cause}\nThe run has discarded the mount and its changes, as requested.",)

    def stop_renewals(self) -> None:
        try:
            for scope in self.scopes.values():
                scope.stop_renewals()
        except BaseException as error:  # A KeyboardInterrupt here replaces the run's result or exception.
            errors.note_committed(error, self._committed_generation)
            errors.note_proposed(error, self._checkpoint)
            if self.kept_path:
                errors.note_kept_mount(error, self.kept_path)
            raise

    def _mount(self, path: Path, reservation: Reservation | None) -> Operation[MountInfo]:
        preconditions = (
            self._commit_options.get("require_unchanged", ()),
            self._commit_options.get("require_head", False),
        )
        overrides = self._commit_options.get("save", ()), self._commit_options.get("omit", ())
        try:
            mount = operations.mount(
                self._workspace,
                path,
                reservation=reservation,
                _run_preconditions=preconditions if any(preconditions) else None,
                _run_overrides=overrides if overrides[0] else None,
                _requires_review=self._proposes,
                **self._mount_options,
            )
            return (yield from _restart_timeout(mount))
        except errors.OutcomeUnknownError as error:
            # The work has not started, so no commit is in doubt.
            if (yield from self._try_unmount(path)):
                self._add_left_mount(path)
            raise errors.UnavailableError(f"mount {str(path)!r}: {error}") from error

    def _propose(self, mount: MountInfo) -> Operation[CommitResult]:
        try:
            proposal = yield from _restart_timeout(_checkpoints.checkpoint(mount.path, propose=True))
        except errors.OutcomeUnknownError as error:
            raise errors.OutcomeUnknownError(
                "the proposal may exist, so do not repeat the run; propose the kept mount again, "
                f"since only one of its proposals can be merged: {error}"
            ) from error
        self._checkpoint = proposal.checkpoint
        return CommitResult(
            self._workspace, mount.generation, False, 0, proposal.skipped, False, generation_id=mount.generation_id
        )

    def _commit(self, mount: MountInfo, reservation: Reservation | None, is_last: bool) -> Operation[CommitResult]:
        if self._mount_options.get("read_only"):
            return CommitResult(self._workspace, mount.generation, False, 0, [], False)
        options = self._commit_options.copy()

        def send_once() -> Operation[CommitResult]:
            commit = operations.commit(mount.path, reservation=reservation, provisional=not is_last, **options)
            return _restart_timeout(commit)

        def send_commit() -> Operation[CommitResult]:
            try:
                return (yield from send_once())
            except errors.AlreadyExistsError:
                if options.get("to_fork") or "replayed_changes" in options:
                    raise
            # It is sent only when needed, because an executor of the previous release refuses this option.
            options["replayed_changes"] = "skip"
            return (yield from send_once())

        # The first call can get the answer to an earlier request, which a checkpoint or the work itself has left.
        try:
            result = yield from send_commit()
        except (errors.UnavailableError, errors.InvalidArgumentError) as error:
            if not error._concerns_earlier_request:
                raise
        else:
            is_own_workspace = result.workspace == (options.get("to_fork") or self._workspace)
            if is_own_workspace and (options.get("request_id") or not result.replayed):
                return result
        return (yield from send_commit())

    def _replace_kept_mount(self, path: Path | None) -> Operation[None]:
        superseded, self.kept_path = self.kept_path, path
        if superseded and (yield from self._try_unmount(superseded, discard=True)):
            self._left_paths.append(superseded)

    def _try_unmount(self, path: Path, *, discard: bool = False) -> Operation[errors.SnapwsError | None]:
        """Return why a mount may remain at path, or None."""
        try:
            yield from _restart_timeout(operations.end_own_mount(path, discard=discard))
        except errors.SnapwsError as error:
            if scope := self.scopes.get(path):
                scope.record_failed_unmount(error, discard=discard)
            return error
        return None
