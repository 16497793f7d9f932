"""What a client records at the mount in place of a call that the executor may not have stored."""

import base64
import contextlib
import hashlib
import json
import os
from pathlib import Path

from ._protocol import Message

_NAME_PREFIX = "user.snapws.commit."
_CONDITION_FIELDS = ("requestKey", "toFork", "requireHead", "requireUnchanged")
_RECORDED_FIELDS = ("directory", "requestKey", "paths", "merge", "requireHead", "requireUnchanged")
_MAX_MESSAGE_BYTES = 1024
"""It keeps a message from displacing the conditions: ext4 has 4 KiB for all attributes of a directory."""


def write_request_record(request: Message) -> None:
    """Record a CommitRequest that has options. An empty record stands for one whose conditions it cannot hold."""
    record = {field: request[field] for field in _RECORDED_FIELDS if request.get(field)}
    if len(json.dumps(request["message"])) <= _MAX_MESSAGE_BYTES:
        record["message"] = request["message"]
    directory = base64.b64decode(request["directory"])
    if not any(request[field] for field in _CONDITION_FIELDS):
        if record.get("message") or request["merge"] != "MERGE_MODE_NONE":
            _set_attribute(directory, record)
        return
    if not request["toFork"]:
        with contextlib.suppress(OSError):
            _set_attribute(directory, record)
            return
    _set_attribute(directory, {})


def write_acknowledgement(request: Message, workspace: str, generation: int) -> None:
    """Record that the caller has the result of request. After a failure, the next commit reports that again."""
    value = f"{workspace} {generation}".encode()
    with contextlib.suppress(OSError):
        os.setxattr(base64.b64decode(request["directory"]), "user.snapws.acknowledged", value)


def write_revocation(request: Message) -> None:
    """Record that the caller does not have the refusal of request, which it may have acknowledged."""
    os.setxattr(base64.b64decode(request["directory"]), "user.snapws.revoked", request["acknowledgementId"].encode())


def write_ttl_removal(directory: Path, mount_id: str) -> None:
    """Record that the mount must not expire. After a failure its TTL ends it, as if this process had died."""
    with contextlib.suppress(OSError):
        os.setxattr(directory, "user.snapws.kept", mount_id.encode())


def _set_attribute(directory: bytes, record: Message) -> None:
    value = json.dumps(record).encode()
    os.setxattr(directory, _NAME_PREFIX + hashlib.sha256(value).hexdigest()[:16], value)  # Repeats share a name.
