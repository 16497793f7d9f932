"""Metering and erasing workspaces."""

from dataclasses import dataclass

from ._protocol import Call, Message, Operation


@dataclass(frozen=True)
class Usage:
    """The size of a workspace."""

    workspace: str
    entry_count: int
    logical_bytes: int
    """The sum of the newest generation's file sizes."""
    stored_bytes: int
    """Compressed, with history. It excludes redundancy, and what a fork inherits."""
    checkpoint_bytes: int = 0
    metadata_bytes: int = 0
    """The compressed size of its checkpoints."""


@dataclass(frozen=True)
class ContentHolder:
    """It may hold content that only purged generations had. docs/purge.md lists the kinds."""

    kind: str
    name: str


@dataclass(frozen=True)
class PurgeResult:
    purged_generations: int
    """The number of generations that this call dropped, so 0 for a repeat."""
    remaining: list[ContentHolder]
    """Empty once the content is erased everywhere but in backups."""
    unknown_name: bool = False
    """Storage has no record of the workspace, which has expired, was lost, or is misspelled."""


def list_usage(workspace: str = "") -> Operation[list[Usage]]:
    """Return the size of a workspace, or by default of each one, sorted by name."""
    usages: list[Usage] = []
    keys = ("entryCount", "logicalBytes", "storedBytes", "checkpointBytes", "metadataBytes")
    while True:
        response = yield Call("ListUsage", {"workspace": workspace, "after": usages[-1].workspace if usages else ""})
        usages += [
            Usage(item["workspace"], *(int(item.get(key, 0)) for key in keys))
            for item in response.get("workspaces", [])
        ]
        if not response.get("more"):
            return usages


def set_max_bytes(workspace: str, max_bytes: int) -> Operation[None]:
    """Make storage refuse a commit that grows the workspace's logical_bytes beyond max_bytes. 0 removes the limit."""
    yield Call("Configure", {"workspace": workspace, "maxBytes": max_bytes}, is_mutation=True)


def _send_purge(request: Message) -> Operation[PurgeResult]:
    response = yield Call("Purge", request, is_mutation=True)
    remaining = [ContentHolder(item["kind"], item["name"]) for item in response.get("remaining", [])]
    return PurgeResult(int(response.get("purgedGenerations", 0)), remaining, response.get("isUnknownName", False))


def purge(workspace: str, *, before: int) -> Operation[PurgeResult]:
    """Drop the generations below before now, and start to erase them. A repeat gives the current remaining.

    It raises BusyError while a mount, checkpoint or tag holds such a generation.
    """
    return _send_purge({"workspace": workspace, "beforeGeneration": before})


def delete_and_purge(workspace: str) -> Operation[PurgeResult]:
    """Purge a whole workspace: the live one of this name, or else the one that was deleted last."""
    return _send_purge({"workspace": workspace, "delete": True})
