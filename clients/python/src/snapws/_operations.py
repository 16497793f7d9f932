"""Every operation of the API, written once. The clients expose each as a method."""

import base64
import contextlib
import errno
import io
import os
import uuid
from collections.abc import Iterable, Mapping
from dataclasses import asdict
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import BinaryIO, Literal, TypeAlias, get_args

from . import results
from ._protocol import (
    Call,
    Duration,
    Message,
    Operation,
    Reservation,
    RestartTimeout,
    Shielded,
    StrPath,
    UnimplementedCallError,
    UnknownFieldError,
    encode_duration,
)
from ._runroot import create_run_root
from .errors import (
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    SnapwsError,
    UnavailableError,
    note_committed,
    note_kept_mount,
)

MergeMode: TypeAlias = Literal["text", "union"]
Deletions: TypeAlias = Literal["keep", "restore"]
ReplayedChanges: TypeAlias = Literal["refuse", "skip", "save"]
Expiry: TypeAlias = Literal["checkpoint", "discard"]
_MERGE_MODES = {None: "MERGE_MODE_NONE", "text": "MERGE_MODE_TEXT", "union": "MERGE_MODE_UNION"}
DEFAULT_TTL = timedelta(hours=1)
"""That of a with block and of a run."""


def _encode_path(path: StrPath) -> str:
    return base64.b64encode(os.fsencode(path)).decode()


def _encode_paths(paths: Iterable[StrPath]) -> list[str]:
    if isinstance(paths, str):
        raise InvalidArgumentError(f"expected a list of paths, and got the string {paths!r}")
    return [_encode_path(path) for path in paths]


def _encode_directory(directory: StrPath) -> str:
    if not os.fspath(directory):
        raise InvalidArgumentError("directory is empty")
    parts = Path(directory).absolute().parts
    # The kernel follows the symbolic links before a "..", which os.path.abspath would remove as text.
    end = max((index + 1 for index, part in enumerate(parts) if part == ".."), default=1)
    try:
        resolved = Path(*parts[:end]).resolve(strict=True).joinpath(*parts[end:])
        # Such a link is left to the executor, which refuses one that a run controls.
        return _encode_path(resolved if os.path.normpath(Path(*parts)) == str(resolved) else Path(*parts))
    except (OSError, RuntimeError, ValueError) as error:
        raise InvalidArgumentError(f"resolve directory {os.fspath(directory)!r}: {error}") from error


def _check_not_working_directory(directory: StrPath) -> None:
    """A directory with entries is left to the executor, because the call may repeat the one that mounted there."""
    with contextlib.suppress(OSError, ValueError):
        if os.path.samefile(directory, ".") and not os.listdir(directory):
            raise InvalidArgumentError(
                f"{os.fspath(directory)!r} is the working directory, which would not show the mount: "
                "mount from another directory, and then enter it"
            )


def _encode_merge(merge: MergeMode | None) -> str:
    if merge not in _MERGE_MODES:
        raise InvalidArgumentError(f"merge is {merge!r}, expected 'text', 'union' or None")
    return _MERGE_MODES[merge]


def _get_path(message: Message, key: str = "path") -> str:
    return os.fsdecode(base64.b64decode(message.get(key, "")))


def get_directory(message: Message) -> Path:
    return Path(_get_path(message, "directory"))


def _encode_id(kind: str, text: str) -> Message:
    """Return the request's field, or no field for an empty ID."""
    try:
        return {f"{kind}Id": base64.b64encode(bytes.fromhex(text)).decode()} if text else {}
    except ValueError as error:
        raise InvalidArgumentError(f"{kind}_id is {text!r}, expected hexadecimal digits") from error


def _encode_ids(generation: int | None, workspace_id: str, generation_id: str) -> Message:
    if generation and not generation_id:
        raise InvalidArgumentError(f"generation_id is empty, expected the one that came with generation {generation}")
    return _encode_id("workspace", workspace_id) | _encode_id("generation", generation_id)


def _get_id(message: Message, key: str) -> str:
    return base64.b64decode(message.get(key, "")).hex()


def _get_ids(message: Message) -> tuple[str, str]:
    return _get_id(message, "workspaceId"), _get_id(message, "generationId")


def _get_generation(message: Message) -> int:
    return int(message.get("generation", 0))


def _get_time(message: Message, key: str) -> datetime:
    return datetime.fromtimestamp(int(message.get(key, 0)) / 1e9, UTC)


def _get_skipped(message: Message) -> list[results.SkippedPath]:
    return [results.SkippedPath(_get_path(item), item["reason"]) for item in message.get("skipped", [])]


def _get_changes(message: Message) -> list[results.Change]:
    return [results.Change(_get_path(item), item["kind"]) for item in message.get("changes", [])]


def _decode_created(message: Message) -> results.CreateResult:
    replayed = message.get("replayed", False)
    return results.CreateResult(
        message["workspace"],
        _get_generation(message),
        _get_skipped(message),
        replayed,
        _get_id(message, "generationId"),
    )


def _decode_mount(message: Message) -> results.MountInfo:
    return results.MountInfo(
        mount_id=message["mountId"],
        generation_id=_get_id(message, "generationId"),
        path=Path(_get_path(message, "directory")),
        workspace=message["workspace"],
        generation=_get_generation(message),
        labels=message.get("labels", {}),
        backend=message.get("backend", ""),
        problem=message.get("problem", ""),
        missing_bytes=int(message.get("missingBytes", 0)),
        mounted_time=_get_time(message, "mountedNs"),
        mount_socket=Path(_get_path(message, "mountSocket")) if message.get("mountSocket") else None,
        replayed=message.get("replayed", False),
        complete=not message.get("incomplete", False),
        size_limit=int(message.get("sizeLimit", 0)),
        timings=message.get("timings", {}),
        cgroup=Path(_get_path(message, "cgroup")) if message.get("cgroup") else None,
        checkpoint=message.get("checkpoint", ""),
        read_tracking=message.get("readTracking", ""),
        ttl=timedelta(microseconds=int(message["ttlNs"]) / 1000) if "ttlNs" in message else None,
    )


def _decode_generation(message: Message) -> results.Generation:
    return results.Generation(
        generation=_get_generation(message),
        base_generation=int(message.get("baseGeneration", 0)),
        manifest=base64.b64decode(message.get("digest", "")).hex(),
        author=message.get("author", ""),
        message=message.get("message", ""),
        time=_get_time(message, "timeNs"),
        request_id=message.get("requestKey", ""),
        tags=message.get("tags", []),
        entry_count=int(message.get("entryCount", 0)),
        total_bytes=int(message.get("totalBytes", 0)),
        labels=message.get("labels", {}),
        generation_id=_get_id(message, "generationId"),
        subject=message.get("subject", ""),
        source=message.get("source", ""),
        source_generation=int(message.get("sourceGeneration", 0)),
    )


def _decode_node(message: Message) -> results.Node:
    membership = message.get("memberStatus", "VOTER").removeprefix("MEMBER_STATUS_").lower()
    return results.Node(
        name=message["name"],
        zone=message["zone"],
        state=message["state"],
        address=message.get("address", ""),
        applied_index=int(message.get("appliedIndex", 0)),
        membership="demoted" if message.get("isDemoted") and membership == "voter" else membership,
        cell=message.get("cell", 0),
    )


def _decode_open_mount(message: Message) -> results.OpenMount:
    return results.OpenMount(
        mount_id=base64.b64decode(message["mountId"]).hex(),
        executor=message.get("executor", ""),
        workspace=message.get("workspace", ""),
        generation=_get_generation(message),
        opened_time=_get_time(message, "openedNs"),
        labels=message.get("labels", {}),
    )


def _decode_rules(message: Message) -> results.PathRules:
    return results.PathRules(
        atomic=message.get("atomic", []),
        regenerable=message.get("regenerable", []),
        exclude=message.get("exclude", []),
        merge=[results.MergeRule(rule["glob"], rule["mode"]) for rule in message.get("merge", [])],
        max_bytes=int(message.get("maxBytes", 0)),
        track_reads=message.get("trackReads", []),
        git_checkout=message.get("gitCheckout") or "shared",
        git_shared=message.get("gitShared", []),
        regenerable_if_ignored=message.get("regenerableIfIgnored", []),
        labels=message.get("labels", {}),
    )


def _check_profile(response: Message, profile: str) -> Message:
    if response.get("profile", "") != profile:
        raise InvalidArgumentError(
            f"workspace {response.get('workspace')!r} exists without the profile {profile!r}, "
            "which its executor is too old to know"
        )
    return response


def create(
    workspace: str, *, source: StrPath | None = None, profile: str = "", request_id: str = ""
) -> Operation[results.CreateResult]:
    """Create a workspace at generation 1, empty or as a copy of the directory source.

    profile is as in update_configuration.
    """
    message = {"workspace": workspace, "profile": profile, "requestKey": request_id}
    if source is not None:
        message["sourceDirectory"] = _encode_directory(source)
    return _decode_created(_check_profile((yield Call("Create", message, is_mutation=True)), profile))


def compare_source(workspace: str, source: StrPath) -> Operation[results.Comparison]:
    """Report whether workspace has the content of the directory source, or was created with it. Times are ignored."""
    response = yield Call("CompareSource", {"workspace": workspace, "sourceDirectory": _encode_directory(source)})
    return results.Comparison(_get_generation(response), _get_path(response, "differentPath"), _get_skipped(response))


def list_protected_paths() -> Operation[results.ProtectedPaths]:
    """List what a sandbox must hide from a run, beside the executor's socket."""
    response = yield Call("ListProtectedPaths", {})
    directories, sockets = (
        [Path(os.fsdecode(base64.b64decode(path))) for path in response.get(key, [])]
        for key in ("directories", "sockets")
    )
    return results.ProtectedPaths(directories, sockets)


def mount(
    workspace: str,
    directory: StrPath | None = None,
    *,
    generation: int = 0,
    read_only: bool = False,
    complete: bool = False,
    lazy: bool = False,
    size_limit: int = 0,
    owner: tuple[int, int] | None = None,
    labels: Mapping[str, str] | None = None,
    mount_socket: StrPath | None = None,
    cgroup: StrPath | None = None,
    checkpoint: str = "",
    track_reads: Iterable[str] = (),
    ttl: Duration | None = None,
    on_expiry: Expiry = "checkpoint",
    reservation: Reservation | None = None,
    request_id: str = "",
    _run_preconditions: tuple[Iterable[StrPath], bool] | None = None,
    _run_overrides: tuple[Iterable[StrPath], Iterable[StrPath]] | None = None,
    _requires_review: bool = False,
) -> Operation[results.MountInfo]:
    """Mount a private snapshot of a generation (0 for the newest).

    directory must be absent or empty, and defaults to a new one in this user's run root.
    Content arrives on demand where the executor can make that safe. With complete it returns when every byte is local.
    With lazy it is on demand on any kernel, and needs the device server until its end.
    Writes beyond size_limit bytes fail with EDQUOT. 0 is the executor's default.
    owner is the UID and GID of the files, and defaults to the caller.
    mount_socket is where to create a socket for the run, which serves only this mount and its workspace.
    cgroup is the directory of the run's cgroup, which a live rebase and allow_open_files freeze for an instant.
    checkpoint is the ID of one to resume. The mount has its generation and its uncommitted changes.
    track_reads has globs. Each match that the run reads or lists is a precondition of the mount's commits.
    ttl ends the mount once it has not been renewed for that long and is unused, and on_expiry says what becomes
    of its changes. A with block renews it, and makes it an hour by default. 0 is none.
    reservation is that of the rerun that uses the mount. No commit of the mount waits for it.
    A cancelled call removes its mount, or else names it in the exception's kept_path.
    """
    if on_expiry not in get_args(Expiry):
        raise InvalidArgumentError(f"on_expiry is {on_expiry!r}, expected 'checkpoint' or 'discard'")
    if complete and lazy:
        raise InvalidArgumentError("complete and lazy exclude each other")
    if directory is None:
        # A repeat with the same request_id must name the same directory.
        name = uuid.uuid5(uuid.NAMESPACE_URL, ascii((workspace, request_id))) if request_id else uuid.uuid4()
        directory = create_run_root() / f"snapws-mount-{name.hex}"
    _check_not_working_directory(directory)
    message = {
        "workspace": workspace,
        "directory": _encode_directory(directory),
        "generation": generation,
        "readOnly": read_only,
        "lazy": lazy,
        "prefersOnDemand": not complete,
        "sizeLimit": size_limit,
        "reservationId": reservation.reservation_id if reservation else "",
        "owner": owner and {"uid": owner[0], "gid": owner[1]},
        "labels": dict(labels or {}),
        "mountSocket": "" if mount_socket is None else _encode_directory(mount_socket),
        "requestKey": request_id,
    }
    if _run_preconditions:
        paths, requires_head = _run_preconditions
        message["runPreconditions"] = {"requireUnchanged": _encode_paths(paths), "requireHead": requires_head}
    if _run_overrides:
        saved_paths, omitted_paths = _run_overrides
        message["runOverrides"] = {
            "savedPaths": _encode_paths(saved_paths),
            "omittedPaths": _encode_paths(omitted_paths),
        }
    if _requires_review:
        message["requiresReview"] = True
    if isinstance(track_reads, str):
        raise InvalidArgumentError(f"track_reads is the string {track_reads!r}, expected a list of globs")
    if globs := list(track_reads):
        message["trackReads"] = globs
    if cgroup is not None:
        message["cgroup"] = _encode_directory(cgroup)
    message |= {"checkpoint": checkpoint, "ttlNs": encode_duration(ttl), "discardsOnExpiry": on_expiry == "discard"}
    try:
        return _decode_mount((yield from _send_mount(Call("Mount", message, is_mutation=True))))
    except UnknownFieldError as error:
        if error.field != "runOverrides":
            raise
    del message["runOverrides"]  # It is a hint, which the run repeats in its commit. Release 6d97976 lacks it.
    return _decode_mount((yield from _send_mount(Call("Mount", message, is_mutation=True))))


def _send_mount(call: Call) -> Operation[Message]:
    try:
        response: Message = yield call
        return response
    except GeneratorExit:
        raise
    except BaseException as error:
        if not isinstance(error, SnapwsError) or isinstance(error, OutcomeUnknownError):
            yield Shielded(_cancel_mount(call, error), error, is_bounded=True, is_probing=True)
        raise


def build_mount_cancellation(call: Call) -> Call:
    return Call("CancelMount", {"directory": call.message["directory"], "requestId": call.request_id})


def _cancel_mount(call: Call, error: BaseException) -> Operation[None]:
    path = _get_path(call.message, "directory")
    yield RestartTimeout(is_unlimited=True)
    try:
        yield build_mount_cancellation(call)
    except SnapwsError:
        note_kept_mount(error, Path(path))
        return
    if isinstance(error, OutcomeUnknownError) and not call.message["requestKey"]:  # Else an earlier call may have it.
        raise UnavailableError(f"nothing is mounted at {path!r}: {error}") from error


def renew(directory: StrPath, *, ttl: Duration | None = None) -> Operation[results.MountInfo]:
    """Restart the mount's TTL. ttl replaces it, and 0 removes it."""
    request = {"directory": _encode_directory(directory), "ttlNs": None if ttl is None else encode_duration(ttl)}
    return _decode_mount((yield Call("Renew", request, is_mutation=ttl is not None)))


def get_status(directory: StrPath) -> Operation[results.Status]:
    """List the mount's uncommitted changes."""
    response = yield Call("GetStatus", {"directory": _encode_directory(directory)})
    problem = response.get("problem", "")
    return results.Status(_get_generation(response), _get_changes(response), _get_skipped(response), problem)


def check(directory: StrPath, paths: Iterable[StrPath] = ()) -> Operation[int]:
    """Raise ConflictError if another commit has changed one of paths, a tracked read, or a path that the mount changed.

    paths are as in require_unchanged. It commits nothing, and returns the generation in which all were current.
    """
    request = {"directory": _encode_directory(directory), "paths": _encode_paths(paths)}
    return _get_generation((yield Call("Check", request)))


def commit(
    directory: StrPath,
    message: str = "",
    *,
    author: str = "",
    merge: MergeMode | None = None,
    paths: Iterable[StrPath] | None = None,
    require_unchanged: Iterable[StrPath] = (),
    require_head: bool = False,
    save: Iterable[StrPath] = (),
    omit: Iterable[StrPath] = (),
    allow_open_files: bool = False,
    accept_torn_files: bool = False,
    accept_superseded: bool = False,
    accept_stale_reads: bool = False,
    to_fork: str = "",
    request_id: str = "",
    reservation: Reservation | None = None,
    provisional: bool = False,
    replayed_changes: ReplayedChanges = "refuse",
    refuses_replayed_changes: bool = False,
) -> Operation[results.CommitResult]:
    """Save the mount's changes as a new generation. After any error the mount keeps them.

    After OutcomeUnknownError, repeat the call with the same arguments.
    paths limits the commit to the changes at or below them, with the directories and atomic groups that they need.
    save has paths that are saved although an exclude or regenerable rule covers them. omit lets the commit delete a
    saved file that was moved from its paths, or to an excluded one among them.
    accept_torn_files takes the files as they are after a power loss, which otherwise raises BaseDamagedError.
    accept_superseded commits although another copy of the mount's checkpoint has, and merges no file.
    accept_stale_reads commits although another commit has changed a tracked read.
    reservation is the one that the commit uses. provisional keeps a refusal from becoming
    the result of request_id, for a caller that will run again. replayed_changes says what to do with the changes
    that a replayed commit of the mount left unsaved: "refuse" raises AlreadyExistsError, and "skip" lists them
    under skipped. refuses_replayed_changes overrides "save".
    """
    if replayed_changes not in get_args(ReplayedChanges):
        raise InvalidArgumentError(f"replayed_changes is {replayed_changes!r}, expected 'refuse', 'skip' or 'save'")
    if refuses_replayed_changes and replayed_changes == "save":
        replayed_changes = "refuse"
    request = {
        "directory": _encode_directory(directory),
        "message": message,
        "author": author,
        "merge": _encode_merge(merge),
        "requireUnchanged": _encode_paths(require_unchanged),
        "requireHead": require_head,
        "allowOpenFiles": allow_open_files,
        "toFork": to_fork,
        "reservationId": reservation.reservation_id if reservation else "",
        "provisional": provisional,
        "refusesReplayedChanges": bool(request_id) and replayed_changes != "save",
        "requestKey": request_id,
        "acknowledgementId": os.urandom(16).hex(),
    }
    # An executor of the previous release refuses these fields, even with their default values.
    if accept_superseded:
        request["acceptSuperseded"] = True
    if accept_stale_reads:
        request["acceptStaleReads"] = True
    if accept_torn_files:
        request["acceptTornFiles"] = True
    for field, overridden_paths in (("savedPaths", _encode_paths(save)), ("omittedPaths", _encode_paths(omit))):
        if overridden_paths:
            request[field] = overridden_paths
    if replayed_changes != "refuse":
        request["replayedChanges"] = f"REPLAYED_CHANGES_{replayed_changes.upper()}"
    if paths is not None:
        request["paths"] = _encode_paths(paths)
        if not request["paths"]:
            raise InvalidArgumentError("paths is empty; pass None to commit every change")
    response = yield from _send_commit(Call("Commit" if paths is None else "CommitPaths", request, is_mutation=True))
    result = _decode_commit(response)
    if response.get("needsAcknowledgement"):
        try:
            yield Shielded(_end_commit("AcknowledgeCommit", request), is_bounded=True)
        except GeneratorExit:
            raise
        except BaseException as interruption:
            note_committed(interruption, result.generation if result.changed else 0)
            raise
    return result


_INHERITABLE_OPTIONS = (
    "requestKey",
    "toFork",
    "requireHead",
    "requireUnchanged",
    "message",
    "author",
    "savedPaths",
    "omittedPaths",
)
_failed_final_calls: dict[str, Call] = {}
"""Each encoded directory's failed final call, until its next commit, rebase, checkpoint or unmount."""


def _send_commit(call: Call) -> Operation[Message]:
    """Have the executor store the options first. BeginCommit applies nothing, so its lost reply is UnavailableError."""
    request = call.message
    yield from _repeat_final_call(request["directory"])
    is_stored = request["merge"] != _MERGE_MODES[None] or any(request.get(name) for name in _INHERITABLE_OPTIONS)
    try:
        if is_stored:
            # So answer the previous release and its mount sockets. Commit repeats any other denial.
            with contextlib.suppress(UnimplementedCallError, PermissionDeniedError):
                yield Call("BeginCommit", request)
        response: Message = yield call
    except SnapwsError as error:
        if error._needs_acknowledgement:
            yield Shielded(_end_commit("AcknowledgeCommit", request), error, is_bounded=True)
        elif is_stored and error.retryable:
            yield Shielded(_end_commit("CancelCommit", request), error, is_bounded=True)
        raise
    return response


def _end_commit(method: str, request: Message) -> Operation[None]:
    """Acknowledge the reply to request, or cancel a request that got none.

    Until this succeeds, another client's commit reports that reply again, or inherits the request's options.
    """
    message = {key: request[key] for key in ("directory", "acknowledgementId")}
    _failed_final_calls[request["directory"]] = Call(method, message)
    with contextlib.suppress(UnavailableError):
        yield from _repeat_final_call(request["directory"])


def _repeat_final_call(directory: str) -> Operation[None]:
    """Send the failed final call for the encoded directory. Raise only if the executor may not have received it."""
    if call := _failed_final_calls.get(directory):
        try:
            yield call
        except SnapwsError as error:
            if error.code in ("unavailable", "busy", "outcome_unknown"):
                raise UnavailableError(f"end the mount's previous commit: {error}") from error
        _failed_final_calls.pop(directory, None)


def abort_commit(directory: StrPath) -> Operation[results.AbortResult]:
    """Drop the commit that raised OutcomeUnknownError, so that it is never applied. The mount keeps its changes.

    If that commit was applied, raise AlreadyExistsError with its committed_generation.
    """
    response = yield Call("AbortCommit", {"directory": _encode_directory(directory)}, is_mutation=True)
    return results.AbortResult(response.get("aborted", False), response.get("requestKey", ""))


def _decode_commit(response: Message) -> results.CommitResult:
    return results.CommitResult(
        workspace=response.get("workspace", ""),
        generation=_get_generation(response),
        changed=response.get("changed", False),
        attempts=response.get("attempts", 0),
        skipped=_get_skipped(response),
        replayed=response.get("replayed", False),
        timings=response.get("timings", {}),
        generation_id=_get_id(response, "generationId"),
        merged_paths=[os.fsdecode(base64.b64decode(path)) for path in response.get("mergedPaths", [])],
        repeated=response.get("repeated", False),
        warnings=response.get("warnings", []),
    )


def look_up_run(
    workspace: str, request_id: str, to_fork: str, require_unchanged: Iterable[StrPath], require_head: bool
) -> Operation[results.RunResult | None]:
    """Return the result of a run whose request_id an earlier commit has used, else None."""
    request = {"workspace": workspace, "requestKey": request_id, "toFork": to_fork}
    response = yield Call("LookupCommit", request)
    if not (generation := _get_generation(response)):
        return None
    if (required_paths := _encode_paths(require_unchanged)) or require_head:
        # They are sent only for a repeat, because an executor of the previous release refuses these fields.
        yield Call("LookupCommit", {**request, "requireUnchanged": required_paths, "requireHead": require_head})
    changed = not response.get("isUnchanged", False)
    return results.RunResult(
        int(response.get("baseGeneration", 0)),
        generation,
        changed,
        0,
        0,
        [],
        None,
        replayed=True,
        generation_id=_get_id(response, "generationId"),
    )


def rebase(
    directory: StrPath,
    *,
    merge: MergeMode | None = None,
    ours: Iterable[StrPath] = (),
    theirs: Iterable[StrPath] = (),
    deletions: Deletions | None = None,
    live: bool = False,
    accept_torn_files: bool = False,
) -> Operation[results.RebaseResult]:
    """Move the mount to the newest generation, keeping its changes. After ConflictError nothing has changed.

    If ours or theirs drops content of one side, the files that this side deleted conflict, unless deletions decides.
    live rebases in place, while processes use the mount. It needs the mount's cgroup, and raises BusyError
    if a path that it must change is open, mapped or a working directory that would vanish.
    accept_torn_files is as in commit.
    """
    if deletions not in (None, *get_args(Deletions)):
        raise InvalidArgumentError(f"deletions is {deletions!r}, expected 'keep' or 'restore'")
    request = {
        "directory": _encode_directory(directory),
        "merge": _encode_merge(merge),
        "ours": _encode_paths(ours),
        "theirs": _encode_paths(theirs),
        "live": live,
    }
    if deletions:
        request["deletions"] = f"DELETIONS_{deletions.upper()}"
    if accept_torn_files:
        request["acceptTornFiles"] = True
    yield from _repeat_final_call(_encode_directory(directory))
    response = yield Call("Rebase", request, is_mutation=True)
    return results.RebaseResult(
        _get_generation(response), _get_skipped(response), generation_id=_get_id(response, "generationId")
    )


def unmount(directory: StrPath, *, discard: bool = False) -> Operation[results.UnreportedCommit | None]:
    """Remove the mount. Uncommitted changes raise UncommittedChangesError, unless discard is set.

    It never applies a commit whose outcome is unknown, and returns that outcome.
    """
    return (yield from send_unmount(directory, {"discard": discard}))


def send_unmount(directory: StrPath, options: Message) -> Operation[results.UnreportedCommit | None]:
    encoded = _encode_directory(directory)
    with contextlib.suppress(UnavailableError):  # The unmount then reports that commit.
        yield from _repeat_final_call(encoded)
    response = yield Call("Unmount", {"directory": encoded, **options}, is_mutation=True)
    if (commit := response.get("unreportedCommit")) is None:
        return None
    generation, request_id = _get_generation(commit), commit.get("requestKey", "")
    replayed = commit.get("replayed", False)
    return results.UnreportedCommit(generation != 0, request_id, commit.get("workspace", ""), generation, replayed)


def end_own_mount(path: Path, *, mount_id: str = "", discard: bool = False) -> Operation[None]:
    """Unmount for a with block or a run. A mount stays while no caller knows of its applied commit."""
    try:
        yield from send_unmount(path, {"mountId": mount_id, "discard": discard, "unlessUnreported": not discard})
    except NotFoundError:
        if (yield from is_mounted(path, mount_id)):
            raise


def is_mounted(path: Path, mount_id: str) -> Operation[bool]:
    """Return whether path has the mount with mount_id, or any mount if that is empty.

    NotFoundError does not show it, because a mount whose directory was moved or removed gives that too.
    """
    return any(info.path == path and mount_id in ("", info.mount_id) for info in (yield from list_mounts()))


def may_be_mounted(info: results.MountInfo) -> Operation[bool]:
    """Return False if the mount is known to have ended."""
    try:
        return (yield from is_mounted(info.path, info.mount_id))
    except SnapwsError:
        return True


def list_mounts() -> Operation[list[results.MountInfo]]:
    """List this executor's mounts."""
    response = yield Call("ListMounts", {})
    return [_decode_mount(item) for item in response.get("mounts", [])]


def list_deleted_workspaces(*, prefix: str = "") -> Operation[list[results.DeletedWorkspace]]:
    """List the workspaces under prefix that undelete can recover, sorted by name and then oldest first."""
    items: list[Message] = []
    while True:
        after_id = items[-1]["id"] if items else ""
        response = yield Call("ListWorkspaces", {"deleted": True, "prefix": prefix, "afterId": after_id})
        items += response.get("workspaces", [])
        if not response.get("more"):
            break
    return [
        results.DeletedWorkspace(
            item["name"], base64.b64decode(item["id"]).hex(), _get_generation(item), _get_time(item, "deletedNs")
        )
        for item in sorted(items, key=lambda item: (item["name"], int(item["deletedNs"])))
        if item["name"].startswith(prefix)  # An earlier release may ignore the prefix.
    ]


def read_log(workspace: str, *, limit: int = 0, path: StrPath = "") -> Operation[list[results.Generation]]:
    """List up to limit (0 for all) retained generations, newest first: with path, those that changed it."""
    generations: list[results.Generation] = []
    request: Message = {"workspace": workspace, "path": _encode_path(path)}
    while True:
        response = yield Call("ReadLog", request | {"limit": limit and limit - len(generations)})
        generations += [_decode_generation(item) for item in response.get("generations", [])]
        if "nextGeneration" not in response or 0 < limit <= len(generations):
            return generations
        request["beforeGeneration"] = response["nextGeneration"]


def diff(workspace: str, from_generation: int, to_generation: int) -> Operation[list[results.Change]]:
    """List the changes that turn one generation into another."""
    request = {"workspace": workspace, "fromGeneration": from_generation, "toGeneration": to_generation}
    return _get_changes((yield Call("Diff", request)))


def fork(
    source: str, workspace: str, *, generation: int = 0, ttl: Duration | None = None, request_id: str = ""
) -> Operation[results.CreateResult]:
    """Create workspace from a generation (0 for the newest) of source. No file data is copied.

    With ttl, the fork is deleted after that duration, or once its last mount has ended.
    """
    request = {"source": source, "workspace": workspace, "generation": generation, "requestKey": request_id}
    response = yield Call("Fork", request | {"ttlNs": encode_duration(ttl)}, is_mutation=True)
    if ttl and "expiresNs" not in response:
        raise InvalidArgumentError(f"fork {workspace!r} exists without a TTL: request_id was first used without one")
    return _decode_created(response)


def restore(workspace: str, generation: int, *, request_id: str = "") -> Operation[int]:
    """Commit a new generation with the content of an earlier one, and return its number."""
    return (yield from restore_with_result(workspace, generation, request_id=request_id)).generation


def restore_with_result(workspace: str, generation: int, *, request_id: str = "") -> Operation[results.RestoreResult]:
    """Like restore, for a caller that must recognize a repeat."""
    request = {"workspace": workspace, "generation": generation, "requestKey": request_id}
    response = yield Call("Restore", request, is_mutation=True)
    return results.RestoreResult(
        _get_generation(response), response.get("replayed", False), generation_id=_get_id(response, "generationId")
    )


def tag(workspace: str, name: str, *, generation: int = 0) -> Operation[int]:
    """Name a generation (0 for the newest), which is then never collected. Return the generation."""
    request = {"workspace": workspace, "name": name, "generation": generation}
    return _get_generation((yield Call("Tag", request, is_mutation=True)))


def delete_tag(workspace: str, name: str) -> Operation[int]:
    """Remove a tag, and return the generation that it named."""
    request = {"workspace": workspace, "name": name, "delete": True}
    return _get_generation((yield Call("Tag", request, is_mutation=True)))


def delete(workspace: str) -> Operation[None]:
    """Delete a workspace, which undelete recovers within the retention period."""
    yield Call("Delete", {"workspace": workspace}, is_mutation=True)


def undelete(workspace: str, *, workspace_id: str = "", new_name: str = "") -> Operation[None]:
    """Recover the deleted workspace that has workspace_id, by default the one of this name that was deleted last."""
    request = {"workspace": workspace, "newName": new_name} | _encode_id("workspace", workspace_id)
    yield Call("Undelete", request, is_mutation=True)


def get_rules(workspace: str) -> Operation[results.PathRules]:
    """Return the workspace's path rules."""
    return _decode_rules((yield Call("Configure", {"workspace": workspace})))


def set_rules(workspace: str, rules: results.PathRules) -> Operation[results.PathRules]:
    """Replace all of the workspace's path rules, and return them.

    After get_rules it can undo a concurrent change: use update_rules.
    """
    request = {
        "workspace": workspace,
        "rules": {kind: asdict(rules)[kind] for kind in ("atomic", "regenerable", "exclude", "merge")},
    }
    return _decode_rules((yield Call("Configure", request, is_mutation=True)))


def update_rules(
    workspace: str,
    *,
    atomic: list[str] | None = None,
    regenerable: list[str] | None = None,
    exclude: list[str] | None = None,
    merge: list[results.MergeRule] | None = None,
) -> Operation[results.PathRules]:
    """Replace the kinds of rule that are not None, in one step, and return all of them.

    An empty list clears its kind.
    """
    rules = {
        "atomic": atomic,
        "regenerable": regenerable,
        "exclude": exclude,
        "merge": None if merge is None else [asdict(rule) for rule in merge],
    }
    request = {
        "workspace": workspace,
        "rules": rules,
        "keptKinds": {kind: value is None for kind, value in rules.items()},
    }
    return _decode_rules((yield Call("UpdateRules", request, is_mutation=True)))


def update_configuration(
    workspace: str,
    *,
    atomic: list[str] | None = None,
    regenerable: list[str] | None = None,
    exclude: list[str] | None = None,
    merge: list[results.MergeRule] | None = None,
    track_reads: list[str] | None = None,
    git_checkout: results.GitCheckout | None = None,
    git_shared: list[str] | None = None,
    regenerable_if_ignored: list[str] | None = None,
    profile: str = "",
    max_bytes: int | None = None,
    labels: Mapping[str, str] | None = None,
) -> Operation[results.PathRules]:
    """Apply update_rules, set_max_bytes and update_labels together or not at all. None keeps a setting.

    The profile "agent" adds its rules to the workspace's, before the other arguments replace any.
    """
    rules = {
        "atomic": atomic,
        "regenerable": regenerable,
        "exclude": exclude,
        "merge": None if merge is None else [asdict(rule) for rule in merge],
        "trackReads": track_reads,
        "gitCheckout": git_checkout,
        "gitShared": git_shared,
        "regenerableIfIgnored": regenerable_if_ignored,
    }
    request = {
        "profile": profile,
        "workspace": workspace,
        "rules": rules,
        "replacedKinds": {kind: value is not None for kind, value in rules.items()},
        "maxBytes": max_bytes,
        "labels": dict(labels or {}),
    }
    return _decode_rules((yield Call("UpdateConfiguration", request, is_mutation=True)))


def _write_all(output: BinaryIO, data: bytes) -> None:
    """Repeat a short write, which an unbuffered file, pipe or socket can make."""
    while data:
        count: int | None = output.write(data)
        if count is None and not isinstance(output, io.RawIOBase):
            return  # Many file-like objects write everything and return nothing.
        if not count:
            raise BlockingIOError(errno.EAGAIN, "output accepted no bytes; export needs a blocking stream")
        data = data[count:]


def _encode_checkpoint(checkpoint: str) -> Message:
    """An older executor refuses the field, even if it is empty."""
    return {"checkpoint": checkpoint} if checkpoint else {}


def export(
    workspace: str, output: BinaryIO, *, generation: int = 0, checkpoint: str = "", preserve_setuid: bool = False
) -> Operation[None]:
    """Write a generation (0 for the newest) to output as a tar stream. After an error the stream is incomplete.

    preserve_setuid keeps the set-user-ID and set-group-ID bits of files, which any run can set.
    checkpoint is as in list_files.
    """
    request = {"workspace": workspace, "generation": generation, "preserveSetuid": preserve_setuid}
    request |= _encode_checkpoint(checkpoint)
    yield Call("Export", request, receive=lambda message: _write_all(output, base64.b64decode(message.get("data", ""))))


def prefetch(workspace: str) -> Operation[int]:
    """Cache the workspace's newest generation on this executor, and return its number."""
    return _get_generation((yield Call("Prefetch", {"workspace": workspace})))


def locate(workspace: str) -> Operation[list[results.Location]]:
    """List the executors that hold the workspace, best first."""
    response = yield Call("Locate", {"workspace": workspace})
    return [
        results.Location(item["name"], item["zone"], _get_generation(item), item.get("complete", False))
        for item in response.get("executors", [])
    ]


def collect(workspace: str = "") -> Operation[int]:
    """Collect garbage in one workspace or in all, and return the number of bytes freed."""
    response = yield Call("Collect", {"workspace": workspace})
    return int(response.get("freedBytes", 0))


def verify(workspace: str = "") -> Operation[list[str]]:
    """Reread every retained generation of one workspace or of all, and return the problems found."""
    response = yield Call("Verify", {"workspace": workspace})
    return list(response.get("problems", []))


def get_cluster_status() -> Operation[results.ClusterStatus]:
    """Return the leader and the state of each storage node."""
    response = yield Call("GetClusterStatus", {})
    nodes = [_decode_node(item) for item in response.get("nodes", [])]
    items = enumerate(response.get("cells", []))
    cells = [results.CellStatus(index, item.get("leader"), item.get("problem")) for index, item in items]
    return results.ClusterStatus(response.get("leader"), nodes, response.get("problem"), cells)


def check_stop(*names: str) -> Operation[list[str]]:
    """Return the voters that keep serving while the named storage nodes are stopped, or raise if they are too few."""
    response = yield Call("CheckStop", {"names": list(names)})
    return list(response.get("remainingNames", []))


def reserve(workspace: str, paths: Iterable[StrPath]) -> Operation[Reservation]:
    """Wait in the workspace's queue for paths. The timeout bounds only the wait; the caller releases the result."""
    request = {"workspace": workspace, "paths": _encode_paths(paths)}
    reservation: Reservation = yield Call("HoldReservation", request, is_reservation=True)
    return reservation


def list_open_mounts() -> Operation[list[results.OpenMount]]:
    """List the mounts of all executors."""
    items: list[Message] = []
    while True:
        response = yield Call("ListOpenMounts", {"after": items[-1]["mountId"] if items else ""})
        items += response.get("mounts", [])
        if not response.get("more"):
            return [_decode_open_mount(item) for item in items]


def list_contended_paths() -> Operation[list[results.ContendedPath]]:
    """List the cluster's most contended paths of the last hour, worst first."""
    response = yield Call("ListContendedPaths", {})
    return [
        results.ContendedPath(
            item["workspace"], _get_path(item), int(item.get("conflictCount", 0)), _get_time(item, "lastConflictNs")
        )
        for item in response.get("paths", [])
    ]
