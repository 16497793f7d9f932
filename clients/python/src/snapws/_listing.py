"""Listing workspaces, their labels, and quotas."""

import sys
from collections.abc import Mapping
from dataclasses import dataclass

from . import _operations as operations
from ._protocol import Call, Message, Operation
from .errors import InvalidArgumentError
from .results import PathRules, Workspace

_MAX_PAGE_LENGTH = 1000


@dataclass(frozen=True)
class Quota:
    """The limits and the usage of the workspaces whose names start with prefix. A limit of 0 is none."""

    prefix: str
    max_stored_bytes: int
    max_workspaces: int
    stored_bytes: int
    """Includes history, checkpoints, and deleted workspaces until they are purged."""
    workspace_count: int


class WorkspacePager:
    """Reads a listing one page at a time."""

    def __init__(self, prefix: str, labels: Mapping[str, str] | None, after: str, limit: int) -> None:
        if limit < 0:
            raise InvalidArgumentError(f"limit is {limit}, expected 0 or more")
        self._prefix, self._labels, self._after = prefix, dict(labels or {}), after
        self._remaining_count = limit or sys.maxsize
        self.has_more = True

    def _is_selected(self, item: Message) -> bool:
        """Repeat storage's filter, which older releases ignore."""
        labels = item.get("labels", {})
        has_labels = all(labels.get(key, "") == value for key, value in self._labels.items())
        return has_labels and item["name"].startswith(self._prefix)

    def read_page(self) -> Operation[list[Workspace]]:
        request: Message = {"prefix": self._prefix, "after": self._after}
        if self._labels:  # An executor of an older release rejects these two fields.
            request["labels"] = self._labels
        if self._remaining_count < _MAX_PAGE_LENGTH:
            request["limit"] = self._remaining_count
        response = yield Call("ListWorkspaces", request)
        items = response.get("workspaces", [])
        page = [_decode_workspace(item) for item in items if self._is_selected(item)][: self._remaining_count]
        self._remaining_count -= len(page)
        self.has_more = response.get("more", False) and self._remaining_count > 0
        if self.has_more:
            self._after = response.get("nextAfter") or items[-1]["name"]
        return page


def _decode_workspace(item: Message) -> Workspace:
    expires_time, created_time, commit_time = (
        operations._get_time(item, key) if key in item else None for key in ("expiresNs", "createdNs", "committedNs")
    )
    generation = operations._get_generation(item)
    source = item.get("forkSource", {})
    origin = source.get("workspace", ""), operations._get_generation(source) if source else 0
    return Workspace(item["name"], generation, expires_time, item.get("labels", {}), created_time, commit_time, *origin)


def list_workspaces(
    *, prefix: str = "", labels: Mapping[str, str] | None = None, after: str = "", limit: int = 0
) -> Operation[list[Workspace]]:
    """List up to limit (0 for all) workspaces whose names start with prefix and sort after after, sorted by name.

    labels must all match, and an empty value matches a workspace without that key.
    """
    pager, workspaces = WorkspacePager(prefix, labels, after, limit), []
    while pager.has_more:
        workspaces += yield from pager.read_page()
    return workspaces


def update_labels(workspace: str, labels: Mapping[str, str]) -> Operation[PathRules]:
    """Set these labels in one step, and keep the workspace's others. An empty value removes its key."""
    request = {"workspace": workspace, "labels": dict(labels)}
    return operations._decode_rules((yield Call("UpdateLabels", request, is_mutation=True)))


def _decode_quota(item: Message) -> Quota:
    keys = ("maxStoredBytes", "maxWorkspaces", "storedBytes", "workspaceCount")
    return Quota(item["prefix"], *(int(item.get(key, 0)) for key in keys))


def set_quota(prefix: str, *, stored_bytes: int | None = None, workspaces: int | None = None) -> Operation[Quota]:
    """Limit the workspaces under prefix, which ends in a slash. None keeps a limit, and 0 removes it.

    Beyond a limit, calls that add data raise LimitExceededError.
    """
    request = {"prefix": prefix, "maxStoredBytes": stored_bytes, "maxWorkspaces": workspaces}
    return _decode_quota((yield Call("SetQuota", request, is_mutation=True)))


def list_quotas(*, prefix: str = "") -> Operation[list[Quota]]:
    """List the quotas whose prefixes start with prefix, sorted."""
    quotas: list[Quota] = []
    while True:
        response = yield Call("ListQuotas", {"prefix": prefix, "after": quotas[-1].prefix if quotas else ""})
        quotas += map(_decode_quota, response.get("quotas", []))
        if not response.get("more"):
            return quotas
