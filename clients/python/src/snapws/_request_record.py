"""What a client records at the mount in place of a call that the executor may not have stored."""

import base64
import contextlib
import errno
import hashlib
import json
import os
from pathlib import Path

from ._protocol import Message

_NAME_PREFIX = "user.snapws.commit."
_MERGE_RECORD_NAME, _MESSAGE_RECORD_NAME = _NAME_PREFIX + "merge", _NAME_PREFIX + "message"
"""A record without conditions replaces the last one of its kind, so that such records cannot fill the space."""
_CONDITION_FIELDS = ("requestKey", "toFork", "requireHead", "requireUnchanged")
_RECORDED_FIELDS = ("directory", "requestKey", "paths", "merge", "requireHead", "requireUnchanged", "acknowledgementId")
_MAX_MESSAGE_BYTES = 1024
"""It keeps a message from displacing the conditions: ext4 has 4 KiB for all attributes of a directory."""


def write_request_record(request: Message) -> None:
    """Record a CommitRequest that has options. For a message over the limit, record the others and raise OSError."""
    if len(request["message"].encode(errors="surrogatepass")) <= _MAX_MESSAGE_BYTES:
        _write_options(request)
        return
    _write_options(request | {"message": ""})
    raise OSError(f"the record omits the message, which exceeds {_MAX_MESSAGE_BYTES} bytes")


def _encode_record(record: Message) -> bytes:
    return json.dumps(record, ensure_ascii=False).encode(errors="surrogatepass")


def _write_options(request: Message) -> None:
    """Write the record of request. An empty record stands for one whose conditions it cannot hold."""
    record = {field: request[field] for field in (*_RECORDED_FIELDS, "message") if request.get(field)}
    directory = base64.b64decode(request["directory"])
    if not any(request[field] for field in _CONDITION_FIELDS):
        if request["merge"] != "MERGE_MODE_NONE":
            os.setxattr(directory, _MERGE_RECORD_NAME, _encode_record(record))
        elif record.get("message"):
            os.setxattr(directory, _MESSAGE_RECORD_NAME, _encode_record(record))
        return
    if not request["toFork"]:
        with contextlib.suppress(OSError):
            _write_conditions(directory, record)
            return
    _write_conditions(directory, {"acknowledgementId": request["acknowledgementId"]})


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


def _write_conditions(directory: bytes, record: Message) -> None:
    """Write record, and remove the records without conditions if it does not fit beside them."""
    value = _encode_record(record)
    options = json.dumps(record | {"acknowledgementId": ""}).encode()
    name = _NAME_PREFIX + hashlib.sha256(options).hexdigest()[:16]  # Repeats share a name.
    for removable_name in (_MESSAGE_RECORD_NAME, _MERGE_RECORD_NAME, None):
        try:
            os.setxattr(directory, name, value)
            return
        except OSError as error:
            if error.errno != errno.ENOSPC or removable_name is None:
                raise
        with contextlib.suppress(OSError):
            os.removexattr(directory, removable_name)
