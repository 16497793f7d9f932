"""Checkpoints: stored copies of a mount with its uncommitted changes."""

import base64
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from . import _maintenance
from . import _operations as operations
from ._protocol import Call, Duration, Message, Operation, StrPath, encode_duration
from .results import KeptMount, SkippedPath


@dataclass(frozen=True)
class Checkpoint:
    checkpoint: str
    """The ID, which mount takes."""
    workspace: str
    generation: int
    """That of the original mount, as are labels and mount_id."""
    labels: dict[str, str]
    mount_id: str
    created_time: datetime
    expires_time: datetime
    proposal: bool = field(default=False, kw_only=True)
    """Its merge deletes it."""


@dataclass(frozen=True)
class CheckpointResult(Checkpoint):
    skipped: list[SkippedPath]
    """What no workspace can hold, such as a socket."""


@dataclass(frozen=True)
class MountCheckpoint:
    path: Path
    workspace: str
    labels: dict[str, str]
    checkpoint: str


@dataclass(frozen=True)
class DrainResult:
    mount_count: int
    checkpoints: list[MountCheckpoint]
    failed: list[KeptMount]
    """The mounts whose changes have no checkpoint."""


def _decode_checkpoint(message: Message) -> Checkpoint:
    return Checkpoint(
        checkpoint=base64.b64decode(message["id"]).hex(),
        workspace=message["workspace"],
        generation=int(message["generation"]),
        labels=message.get("labels", {}),
        mount_id=message["mountId"],
        created_time=operations._get_time(message, "createdNs"),
        expires_time=operations._get_time(message, "expiresNs"),
        proposal=message.get("isProposal", False),
    )


def checkpoint(
    directory: StrPath, *, ttl: Duration | None = None, propose: bool = False
) -> Operation[CheckpointResult]:
    """Store all that the mount shows, as durably as a commit, for ttl (by default the cluster's retention).

    It makes no generation, and cannot conflict. mount(checkpoint=...) resumes it on any executor.
    propose makes a proposal, which by default lasts until it is merged or deleted.
    """
    request: Message = {"directory": operations._encode_directory(directory), "ttlNs": encode_duration(ttl)}
    if propose:
        request["isProposal"] = True
    yield from operations._repeat_final_call(operations._encode_directory(directory))
    response = yield Call("Checkpoint", request, is_mutation=True)
    fields = vars(_decode_checkpoint(response["checkpoint"]))
    return CheckpointResult(**fields, skipped=operations._get_skipped(response))


def list_checkpoints(workspace: str) -> Operation[list[Checkpoint]]:
    """List the workspace's checkpoints, oldest first."""
    items: list[Message] = []
    while True:
        response = yield Call("ListCheckpoints", {"workspace": workspace, "after": items[-1]["id"] if items else ""})
        items += response.get("checkpoints", [])
        if not response.get("more"):
            return sorted(map(_decode_checkpoint, items), key=lambda item: item.created_time)


def delete_checkpoint(checkpoint: str) -> Operation[Checkpoint]:
    """Delete the checkpoint with this ID, and return it. The mounts that have resumed it are not affected."""
    return _decode_checkpoint((yield Call("DeleteCheckpoint", {"checkpoint": checkpoint}, is_mutation=True)))


def drain_with_checkpoints(*, ttl: Duration | None = None) -> Operation[DrainResult]:
    """Like drain, followed by checkpoint for each mount with changes. The mounts stay. Check the result's failed."""
    result = DrainResult((yield from _maintenance.drain()), [], [])
    response = yield Call("CheckpointMounts", {"ttlNs": encode_duration(ttl)}, is_mutation=True)
    for item in response.get("mounts", []):
        path = Path(operations._get_path(item, "directory"))
        if error := item.get("error"):
            result.failed.append(KeptMount(path, error["code"], error["message"]))
        else:
            made = _decode_checkpoint(item["checkpoint"])
            result.checkpoints.append(MountCheckpoint(path, made.workspace, made.labels, made.checkpoint))
    return result
