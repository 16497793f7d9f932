"""Metering and erasing workspaces."""

from dataclasses import dataclass

from ._protocol import Call, Message, Operation, UnimplementedCallError


@dataclass(frozen=True)
class Usage:
    """The size of a workspace."""

    workspace: str
    entry_count: int
    logical_bytes: int
    """The sum of the newest generation's file sizes."""
    stored_bytes: int
    """Compressed, with history. It excludes redundancy, and what a fork inherits."""


@dataclass(frozen=True)
class ContentHolder:
    """A fork, checkpoint, storage node or executor that may hold content that only purged generations had."""

    kind: str
    name: str


@dataclass(frozen=True)
class PurgeResult:
    purged_generations: int
    """The number of generations that this call dropped, so 0 for a repeat."""
    remaining: list[ContentHolder]
    """Empty once the content is erased everywhere but in backups."""


def list_usage(workspace: str = "") -> Operation[list[Usage]]:
    """Return the size of a workspace, or by default of each one, sorted by name."""
    usages: list[Usage] = []
    while True:
        response = yield Call("ListUsage", {"workspace": workspace, "after": usages[-1].workspace if usages else ""})
        usages += [
            Usage(item["workspace"], *(int(item.get(key, 0)) for key in ("entryCount", "logicalBytes", "storedBytes")))
            for item in response.get("workspaces", [])
        ]
        if not response.get("more"):
            return usages


def set_max_bytes(workspace: str, max_bytes: int) -> Operation[None]:
    """Make storage refuse a commit that grows the workspace's logical_bytes beyond max_bytes. 0 removes the limit."""
    response = yield Call("Configure", {"workspace": workspace, "maxBytes": max_bytes}, is_mutation=True)
    if int(response.get("maxBytes", 0)) != max_bytes:
        raise UnimplementedCallError("the executor cannot set max_bytes; upgrade it")


def _send_purge(request: Message) -> Operation[PurgeResult]:
    response = yield Call("Purge", request, is_mutation=True)
    remaining = [ContentHolder(item["kind"], item["name"]) for item in response.get("remaining", [])]
    return PurgeResult(int(response.get("purgedGenerations", 0)), remaining)


def purge(workspace: str, *, before: int) -> Operation[PurgeResult]:
    """Drop the generations below before now, and start to erase them. A repeat gives the current remaining.

    It raises BusyError while a mount, checkpoint or tag holds such a generation.
    """
    return _send_purge({"workspace": workspace, "beforeGeneration": before})


def delete_and_purge(workspace: str) -> Operation[PurgeResult]:
    """Purge a whole workspace: the live one of this name, or else the one that was deleted last."""
    return _send_purge({"workspace": workspace, "delete": True})
