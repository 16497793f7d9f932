"""The clean-up after an exception from a signal handler, which can bypass the exception handlers of an operation."""

import os
from datetime import UTC, datetime
from pathlib import Path

from . import _operations as operations
from . import errors
from ._protocol import Call, Message, Operation, Shielded


class MountTracker:
    """Follows the calls of one mount or run from outside its generator, which an interrupt can end at any point."""

    def __init__(self, *, removes_ttl: bool) -> None:
        self._removes_ttl, self._process_id = removes_ttl, os.getpid()
        self._mount_calls: dict[Path, Call] = {}
        """The calls whose mounts may exist, oldest first."""
        self._expiry_times: dict[Path, datetime] = {}
        """The earliest expiry of each mount whose TTL is not known to be removed."""
        self._committed_generations: dict[Path, int] = {}
        self._checkpoint = ""

    def record_call(self, call: Call, response: Message | None) -> None:
        """Record call before it is sent, with response None, and after its success."""
        path = operations.get_directory(call.message)
        if response is None:
            if call.method == "Mount":
                self._mount_calls[path] = call
        elif call.method == "Mount":
            if (resolved_path := operations.get_directory(response)) != path:
                self._mount_calls[resolved_path] = call
                del self._mount_calls[path]
            if self._removes_ttl and "ttlNs" in response:
                expiry_ns = int(response["mountedNs"]) + int(response["ttlNs"])
                self._expiry_times[resolved_path] = datetime.fromtimestamp(expiry_ns / 1e9, UTC)
        elif call.method == "Commit" and response.get("changed"):
            self._committed_generations[path] = int(response["generation"])
        elif call.method == "Checkpoint":
            self._checkpoint = operations._get_id(response["checkpoint"], "id")
        elif call.method == "Renew" and "ttlNs" not in response:
            self._expiry_times.pop(path, None)
        elif call.method in ("Unmount", "CancelMount"):
            if call.message.get("discard"):
                self._committed_generations.pop(path, None)
            self._mount_calls.pop(path, None)

    def clean_up(self, error: BaseException) -> Operation[None]:
        """Remove each mount that error does not name, or else name it. A forked child leaves them to its parent."""
        if os.getpid() == self._process_id:
            yield Shielded(self._cancel_mounts(error), error, is_bounded=True)

    def _cancel_mounts(self, error: BaseException) -> Operation[None]:
        errors.note_proposed(error, self._checkpoint)
        for path, call in reversed(list(self._mount_calls.items())):
            if not errors.is_mount_named(error, path):
                try:
                    # The executor refuses it for a mount with changes or with an unreported commit.
                    yield operations.build_mount_cancellation(call)
                    continue
                except errors.SnapwsError:
                    if vars(error).get("kept_path"):
                        errors.note_left_mount(error, path)
                    else:
                        errors.note_kept_mount(error, path)
            is_kept = vars(error).get("kept_path") == path
            if is_kept and path in self._expiry_times and not vars(error).get("kept_until"):
                try:
                    yield from operations.renew(path, ttl=0)
                except errors.SnapwsError:
                    errors.note_expiry(error, self._expiry_times.get(path))
        for path, generation in self._committed_generations.items():
            if path not in self._mount_calls:  # Otherwise the result can be that of an earlier request of the mount.
                errors.note_committed(error, generation)
