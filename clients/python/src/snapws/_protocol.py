"""The Connect protocol with JSON messages, without any I/O on the socket."""

import base64
import io
import json
import os
import struct
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Generator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeAlias, TypeVar

import httpx

from . import errors
from .results import Conflict

T = TypeVar("T")
Message: TypeAlias = dict[str, Any]
StrPath: TypeAlias = str | os.PathLike[str]

_SYSTEM_SOCKET = Path("/run/snapws/executor.sock")
_MAX_SOCKET_PATH_BYTES = 107
_ENVELOPE_HEADER = struct.Struct(">BI")
_END_OF_STREAM = 2
_FIXED_LENGTHS = {1: 8, 5: 4}
_ERROR_CLASSES = {error.code: error for error in vars(errors).values() if hasattr(error, "retryable")}


@dataclass(frozen=True)
class Call:
    method: str
    message: Message
    is_mutation: bool = False
    receive: Callable[[Message], object] | None = None
    """Set for a streaming call, and given each of its messages."""


Operation: TypeAlias = Generator[Call, Message, T]
"""Yields calls and is sent their responses, so that the blocking and the asyncio client share it."""


def find_socket() -> Path:
    """Return $SNAPWS_SOCKET, else the development cluster's first executor, else the system's."""
    if socket := os.environ.get("SNAPWS_SOCKET"):
        return Path(socket)
    state_directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
    development_socket = state_directory / "snapws/dev/executor-0/socket"
    return _SYSTEM_SOCKET if not development_socket.exists() and _SYSTEM_SOCKET.exists() else development_socket


class Endpoint:
    """An executor's socket. address is short enough to connect to, until close is called."""

    def __init__(self, socket: StrPath | None) -> None:
        self.path = Path(socket or find_socket()).absolute()
        self.address = str(self.path)
        self._descriptor: int | None = None
        if len(bytes(self.path)) > _MAX_SOCKET_PATH_BYTES and self.path.parent.is_dir():
            self._descriptor = os.open(self.path.parent, os.O_PATH)
            self.address = f"/proc/self/fd/{self._descriptor}/{self.path.name}"

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None


class Exchange:
    """One call's request, and the decoder of its response."""

    def __init__(self, endpoint: Endpoint, call: Call, deadline: float | None) -> None:
        self._endpoint, self._call = endpoint, call
        self._buffer = bytearray()
        self._is_complete = False
        try:
            body = json.dumps(call.message, ensure_ascii=False).encode()
        except UnicodeEncodeError as error:
            raise errors.InvalidArgumentError(f"names, labels and messages must be UTF-8: {error}") from error
        headers = {"Content-Type": "application/json", "Snapws-Request-Id": uuid.uuid4().hex}
        if call.receive:
            headers["Content-Type"] = "application/connect+json"
            body = _ENVELOPE_HEADER.pack(0, len(body)) + body
        timeout = None
        if deadline is not None:
            timeout = deadline - time.monotonic()
            if timeout <= 0:
                raise errors.UnavailableError(f"the timeout expired before {call.method} was sent")
            # The executor's deadline comes first, so that its verdict arrives in time.
            headers["Connect-Timeout-Ms"] = str(max(1, int((timeout - min(timeout / 5, 1)) * 1000)))
        self.request = httpx.Request(
            "POST",
            f"http://executor/snapws.v1.ExecutorService/{call.method}",
            headers=headers,
            content=body,
            extensions={"timeout": httpx.Timeout(timeout).as_dict()},
        )

    def feed(self, response: httpx.Response, data: bytes) -> None:
        self._buffer += data
        while self._call.receive and response.is_success and len(self._buffer) >= _ENVELOPE_HEADER.size:
            flags, length = _ENVELOPE_HEADER.unpack_from(self._buffer)
            end = _ENVELOPE_HEADER.size + length
            if len(self._buffer) < end:
                return
            message = json.loads(self._buffer[_ENVELOPE_HEADER.size : end])
            del self._buffer[:end]
            if not flags & _END_OF_STREAM:
                self._call.receive(message)
            elif "error" in message:
                raise self._decode_error(message["error"])
            else:
                self._is_complete = True

    def finish(self, response: httpx.Response) -> Message:
        if self._is_complete:
            return {}
        if response.headers.get("Content-Type") != "application/json":
            raise self._describe_lost_reply(f"incomplete response with HTTP status {response.status_code}")
        message: Message = json.loads(self._buffer)
        if not response.is_success:
            raise self._decode_error(message)
        return message

    def classify_failure(self, error: httpx.TransportError) -> errors.SnapwsError:
        if not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout | httpx.PoolTimeout):
            return self._describe_lost_reply(repr(error))
        cause: BaseException | None = error
        while cause and not isinstance(cause, PermissionError):
            cause = cause.__cause__ or cause.__context__
        error_class = errors.PermissionDeniedError if cause else errors.UnavailableError
        return error_class(f"cannot connect to executor {str(self._endpoint.path)!r}: {error}")

    def _describe_lost_reply(self, reason: str) -> errors.SnapwsError:
        error_class = errors.OutcomeUnknownError if self._call.is_mutation else errors.UnavailableError
        return error_class(f"no reply from executor {str(self._endpoint.path)!r}: {reason}")

    def _decode_error(self, error: Message) -> errors.SnapwsError:
        for detail in error.get("details", []):
            if detail["type"] == "snapws.v1.Error":
                return decode_error_detail(base64.b64decode(detail["value"] + "=="))
        # The executor refuses a message that it cannot decode before it handles the call.
        if error.get("code") == "invalid_argument":
            return errors.InvalidArgumentError(error.get("message"))
        return self._describe_lost_reply(str(error))


def decode_error_detail(data: bytes) -> errors.SnapwsError:
    """Decode a snapws.v1.Error, which Connect sends in the binary encoding even to a JSON client."""
    fields = _Fields(data)
    code, message = fields.get_text(1), fields.get_text(2)
    if code != errors.ConflictError.code:
        error: errors.SnapwsError = _ERROR_CLASSES.get(code, errors.InternalError)(message)
        return error
    conflicts = [
        Conflict(os.fsdecode(conflict.get_bytes(1)), conflict.integers.get(2, 0), conflict.get_text(3))
        for conflict in map(_Fields, fields.strings[3])
    ]
    return errors.ConflictError(message, conflicts)


class _Fields:
    """The fields of a binary Protocol Buffers message, by number."""

    def __init__(self, data: bytes) -> None:
        self.integers: dict[int, int] = {}
        self.strings: defaultdict[int, list[bytes]] = defaultdict(list)
        stream = io.BytesIO(data)
        while tag := _read_varint(stream):
            number, wire_type = divmod(tag, 8)
            if wire_type == 0:
                self.integers[number] = _read_varint(stream)
            else:
                length = _FIXED_LENGTHS.get(wire_type) or _read_varint(stream)
                self.strings[number].append(stream.read(min(length, len(data))))

    def get_bytes(self, number: int) -> bytes:
        return (self.strings[number] or [b""])[-1]

    def get_text(self, number: int) -> str:
        return self.get_bytes(number).decode(errors="replace")


def _read_varint(stream: io.BytesIO) -> int:
    """Return the next varint, or 0 at the end."""
    value = shift = 0
    while byte := stream.read(1):
        value |= (byte[0] & 0x7F) << shift
        shift += 7
        if byte[0] < 0x80:
            break
    return value
