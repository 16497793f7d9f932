"""Every operation of the API, written once. The clients expose each as a method."""

import base64
import os
import tempfile
import uuid
from collections.abc import Iterable, Mapping
from dataclasses import asdict
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import BinaryIO, Literal, TypeAlias

from . import results
from ._protocol import Call, Message, Operation, Reservation, StrPath, Wait
from .errors import BusyError, InvalidArgumentError, SnapwsError, UnavailableError

MergeMode: TypeAlias = Literal["text", "union"]
_MERGE_MODES = {None: "MERGE_MODE_NONE", "text": "MERGE_MODE_TEXT", "union": "MERGE_MODE_UNION"}
_DRAIN_POLL_SECONDS = 0.25


def _encode_path(path: StrPath) -> str:
    return base64.b64encode(os.fsencode(path)).decode()


def _encode_paths(paths: Iterable[StrPath]) -> list[str]:
    if isinstance(paths, str):
        raise InvalidArgumentError(f"expected a list of paths, and got the string {paths!r}")
    return [_encode_path(path) for path in paths]


def _encode_directory(directory: StrPath) -> str:
    if not os.fspath(directory):
        raise InvalidArgumentError("directory is empty")
    return _encode_path(os.path.abspath(directory))


def _encode_merge(merge: MergeMode | None) -> str:
    if merge not in _MERGE_MODES:
        raise InvalidArgumentError(f"merge is {merge!r}, expected 'text', 'union' or None")
    return _MERGE_MODES[merge]


def _get_path(message: Message, key: str = "path") -> str:
    return os.fsdecode(base64.b64decode(message.get(key, "")))


def _get_generation(message: Message) -> int:
    return int(message.get("generation", 0))


def _get_time(message: Message, key: str) -> datetime:
    return datetime.fromtimestamp(int(message.get(key, 0)) / 1e9, UTC)


def _get_skipped(message: Message) -> list[results.SkippedPath]:
    return [results.SkippedPath(_get_path(item), item["reason"]) for item in message.get("skipped", [])]


def _get_changes(message: Message) -> list[results.Change]:
    return [results.Change(_get_path(item), item["kind"]) for item in message.get("changes", [])]


def _decode_created(message: Message) -> results.CreateResult:
    return results.CreateResult(message["workspace"], _get_generation(message), _get_skipped(message))


def _decode_mount(message: Message) -> results.MountInfo:
    return results.MountInfo(
        mount_id=message["mountId"],
        path=Path(_get_path(message, "directory")),
        workspace=message["workspace"],
        generation=_get_generation(message),
        labels=message.get("labels", {}),
        backend=message.get("backend", ""),
        problem=message.get("problem", ""),
        missing_bytes=int(message.get("missingBytes", 0)),
        mounted_time=_get_time(message, "mountedNs"),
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
    )


def _decode_node(message: Message) -> results.Node:
    return results.Node(
        name=message["name"],
        zone=message["zone"],
        state=message["state"],
        address=message.get("address", ""),
        applied_index=int(message.get("appliedIndex", 0)),
        membership=message.get("memberStatus", "VOTER").removeprefix("MEMBER_STATUS_").lower(),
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
    return results.PathRules(message.get("atomic", []), message.get("regenerable", []), message.get("exclude", []))


def create(workspace: str, *, source: StrPath | None = None, request_id: str = "") -> Operation[results.CreateResult]:
    """Create a workspace at generation 1, empty or as a copy of the directory source."""
    message = {"workspace": workspace, "requestKey": request_id}
    if source is not None:
        message["sourceDirectory"] = _encode_directory(source)
    return _decode_created((yield Call("Create", message, is_mutation=True)))


def mount(
    workspace: str,
    directory: StrPath | None = None,
    *,
    generation: int = 0,
    read_only: bool = False,
    lazy: bool = False,
    owner: tuple[int, int] | None = None,
    labels: Mapping[str, str] | None = None,
    request_id: str = "",
) -> Operation[results.MountInfo]:
    """Mount a private snapshot of a generation (0 for the newest).

    directory must be absent or empty, and defaults to a new one in the temporary directory.
    owner is the UID and GID of the files, and defaults to the caller.
    """
    if directory is None:
        # A repeat with the same request_id must name the same directory.
        name = uuid.uuid5(uuid.NAMESPACE_URL, ascii((workspace, request_id))) if request_id else uuid.uuid4()
        directory = Path(tempfile.gettempdir(), f"snapws-mount-{name.hex}")
    message = {
        "workspace": workspace,
        "directory": _encode_directory(directory),
        "generation": generation,
        "readOnly": read_only,
        "lazy": lazy,
        "owner": owner and {"uid": owner[0], "gid": owner[1]},
        "labels": dict(labels or {}),
        "requestKey": request_id,
    }
    return _decode_mount((yield Call("Mount", message, is_mutation=True)))


def get_status(directory: StrPath) -> Operation[results.Status]:
    """List the mount's uncommitted changes."""
    response = yield Call("GetStatus", {"directory": _encode_directory(directory)})
    problem = response.get("problem", "")
    return results.Status(_get_generation(response), _get_changes(response), _get_skipped(response), problem)


def commit(
    directory: StrPath,
    message: str = "",
    *,
    author: str = "",
    merge: MergeMode | None = None,
    require_unchanged: Iterable[StrPath] = (),
    require_head: bool = False,
    allow_open_files: bool = False,
    to_fork: str = "",
    request_id: str = "",
    reservation: Reservation | None = None,
    provisional: bool = False,
) -> Operation[results.CommitResult]:
    """Save the mount's changes as a new generation. After any error the mount keeps them.

    reservation is the turn that the commit uses. provisional keeps a refusal from becoming
    the result of request_id, for a caller that will run again.
    """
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
        "requestKey": request_id,
    }
    response = yield Call("Commit", request, is_mutation=True)
    return results.CommitResult(
        workspace=response.get("workspace", ""),
        generation=_get_generation(response),
        changed=response.get("changed", False),
        attempts=response.get("attempts", 0),
        skipped=_get_skipped(response),
        replayed=response.get("replayed", False),
    )


def rebase(
    directory: StrPath, *, merge: MergeMode | None = None, ours: Iterable[StrPath] = (), theirs: Iterable[StrPath] = ()
) -> Operation[results.RebaseResult]:
    """Move the mount to the newest generation, keeping its changes. After ConflictError nothing has changed."""
    request = {
        "directory": _encode_directory(directory),
        "merge": _encode_merge(merge),
        "ours": _encode_paths(ours),
        "theirs": _encode_paths(theirs),
    }
    response = yield Call("Rebase", request, is_mutation=True)
    return results.RebaseResult(_get_generation(response), _get_skipped(response))


def unmount(directory: StrPath, *, discard: bool = False) -> Operation[None]:
    """Remove the mount. Uncommitted changes raise UncommittedChangesError, unless discard is set."""
    yield Call("Unmount", {"directory": _encode_directory(directory), "discard": discard}, is_mutation=True)


def list_mounts() -> Operation[list[results.MountInfo]]:
    """List this executor's mounts."""
    response = yield Call("ListMounts", {})
    return [_decode_mount(item) for item in response.get("mounts", [])]


def list_workspaces() -> Operation[list[results.Workspace]]:
    """List the cluster's workspaces, sorted by name."""
    workspaces: list[results.Workspace] = []
    while True:
        response = yield Call("ListWorkspaces", {"after": workspaces[-1].name if workspaces else ""})
        workspaces += [results.Workspace(i["name"], _get_generation(i)) for i in response.get("workspaces", [])]
        if not response.get("more"):
            return workspaces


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


def fork(source: str, workspace: str, *, generation: int = 0, request_id: str = "") -> Operation[results.CreateResult]:
    """Create workspace from a generation (0 for the newest) of source. No file data is copied."""
    request = {"source": source, "workspace": workspace, "generation": generation, "requestKey": request_id}
    return _decode_created((yield Call("Fork", request, is_mutation=True)))


def restore(workspace: str, generation: int, *, request_id: str = "") -> Operation[int]:
    """Commit a new generation with the content of an earlier one, and return its number."""
    request = {"workspace": workspace, "generation": generation, "requestKey": request_id}
    return _get_generation((yield Call("Restore", request, is_mutation=True)))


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


def undelete(workspace: str) -> Operation[None]:
    """Recover a deleted workspace."""
    yield Call("Undelete", {"workspace": workspace}, is_mutation=True)


def get_rules(workspace: str) -> Operation[results.PathRules]:
    """Return the workspace's path rules."""
    return _decode_rules((yield Call("Configure", {"workspace": workspace})))


def set_rules(workspace: str, rules: results.PathRules) -> Operation[results.PathRules]:
    """Replace the workspace's path rules, and return them."""
    return _decode_rules((yield Call("Configure", {"workspace": workspace, "rules": asdict(rules)}, is_mutation=True)))


def export(workspace: str, output: BinaryIO, *, generation: int = 0) -> Operation[None]:
    """Write a generation (0 for the newest) to output as a tar stream. After an error the stream is incomplete."""
    request = {"workspace": workspace, "generation": generation}
    yield Call("Export", request, receive=lambda message: output.write(base64.b64decode(message.get("data", ""))))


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
    return results.ClusterStatus(response.get("leader"), [_decode_node(item) for item in response.get("nodes", [])])


def reserve(workspace: str, paths: Iterable[StrPath]) -> Operation[Reservation]:
    """Wait in the workspace's queue for paths. The timeout bounds only the wait, and the caller releases the turn."""
    request = {"workspace": workspace, "paths": _encode_paths(paths)}
    reservation: Reservation = yield Call("HoldReservation", request, is_reservation=True)
    return reservation


def _set_draining(is_draining: bool) -> Operation[int]:
    response = yield Call("SetDraining", {"draining": is_draining})
    return int(response.get("mountCount", 0))


def drain(*, wait: bool = False) -> Operation[int]:
    """Stop this executor from taking new mounts, and return the number of its mounts.

    With wait, return when none is left, or raise BusyError.
    """
    mount_count = yield from _set_draining(True)
    while wait and mount_count:
        yield Wait(_DRAIN_POLL_SECONDS)
        try:
            mount_count = yield from _set_draining(True)
        except UnavailableError as error:
            raise BusyError(f"the executor is draining, and last had {mount_count} mount(s): {error}") from error
    return mount_count


def cancel_drain() -> Operation[int]:
    """Make this executor take new mounts again, and return the number of its mounts."""
    return (yield from _set_draining(False))


def cleanup(*, older_than: timedelta = timedelta(hours=24)) -> Operation[results.CleanupResult]:
    """Unmount the old mounts that crashed runs left. One that is in use or has unsaved changes is kept."""
    result = results.CleanupResult([], [])
    for info in (yield from list_mounts()):
        if datetime.now(UTC) - info.mounted_time >= older_than:
            try:
                yield from unmount(info.path)
                result.unmounted.append(info.path)
            except SnapwsError as error:
                result.kept.append(results.KeptMount(info.path, error.code, str(error)))
    return result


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
