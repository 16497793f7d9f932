"""The Connect protocol with JSON messages. It never blocks: it yields what the client must wait for.

Each call has its own connection, and h11 speaks HTTP on it. journal/python-client.md compares that with httpx.
"""

import base64
import contextlib
import io
import json
import math
import os
import re
import select
import socket
import ssl
import stat
import struct
import time
from collections import defaultdict
from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass, field, replace
from datetime import timedelta
from http import HTTPStatus
from pathlib import Path
from types import AsyncGeneratorType, GeneratorType
from typing import Any, BinaryIO, Self, TypeAlias, TypeVar, cast

import h11

from . import errors
from ._gateway import Gateway, PendingConnection, is_visible_ascii
from .results import Conflict, Progress

T = TypeVar("T")
Message: TypeAlias = dict[str, Any]
StrPath: TypeAlias = str | os.PathLike[str]
Duration: TypeAlias = timedelta | float
"""A number is in seconds."""

MAX_WAIT_SECONDS = 3600.0
"""Bounds one wait, since neither poll nor an event loop takes an infinite number."""
_CLEANUP_SECONDS = 5.0
"""Bounds the clean-up after a cancellation or an interrupt."""
_DEADLINE_GRACE_SECONDS = 1.0
"""Bounds an acknowledgement or the cancellation of a mount after the timeout. The executor completes both."""
_PROBE_SECONDS = 1.0
_STALL_SECONDS = 2.0
"""How long a probe stays unanswered before the clean-up after a cancellation stops waiting."""
_STALL_POLL_SECONDS = 0.2
_MAX_NANOSECONDS = 2**63 - 1

_SYSTEM_SOCKET = Path("/run/snapws/executor.sock")
_SYSTEM_DIRECTORY = Path("/etc/snapws")
_MAX_SOCKET_PATH_BYTES = 107
_MAX_TIMEOUT_MILLISECONDS = 10**10 - 1
_RECEIVE_BYTES = 64 << 10
_UPLOAD_BYTES = 256 << 10
_PROGRESS_INTERVAL_SECONDS = 0.2
_ENVELOPE_HEADER = struct.Struct(">BI")
_END_OF_STREAM = 2
_UNKNOWN_FIELD_PATTERN = r'the JSON is not a valid \w+: proto:\s\(line \d+:\d+\): unknown field "(\w+)"$'
"""How every release refuses a JSON request with a field that it does not know."""
_FIXED_LENGTHS = {1: 8, 5: 4}
_ERROR_CLASSES = {error.code: error for error in vars(errors).values() if hasattr(error, "retryable")}


@dataclass(frozen=True)
class Call:
    method: str
    message: Message
    is_mutation: bool = False
    receive: Callable[[Message], object] | None = None
    """Set for a streaming call, and given each of its messages."""
    is_reservation: bool = False
    """The call is a stream that stays open after its first message. Its result is a Reservation."""
    upload: Sequence[Message | BinaryIO] | None = None
    """Set for a call whose request is a stream: message is followed by these messages and the bytes of these files."""
    before_read: Callable[[BinaryIO], object] = lambda _: None
    """Called with a file of upload before each of its reads."""
    after_read: Callable[[BinaryIO, bytes], object] = lambda *_: None
    """Called with the result of each of those reads. Its exception ends the call."""
    request_id: str = field(default_factory=lambda: os.urandom(16).hex())


@dataclass(frozen=True)
class ReadSettings:
    """The result is the client's Settings."""


@dataclass(frozen=True)
class Shielded:
    """Run a clean-up operation to its end. A cancellation or an interrupt only bounds it, and is raised afterwards.

    anyio cancels every wait of a cancelled task, so a clean-up that merely follows the first one would never finish.
    """

    operation: "Operation[object]"
    cause: BaseException | None = None
    """The exception that the caller is handling, and will raise again."""
    is_bounded: bool = False
    """Bound the operation even if nothing is cancelled."""
    is_probing: bool = False
    """End it sooner if the executor does not answer a probe. The operation must lift its own timeout."""


@dataclass(frozen=True)
class RestartTimeout:
    """Give the following calls the client's whole timeout again, or none."""

    is_unlimited: bool = False


@dataclass(frozen=True)
class Wait:
    """Suspend the operation for at most seconds, until connection is ready. The result is whether it is."""

    seconds: float
    connection: socket.socket | io.FileIO | None = None
    is_writing: bool = False

    def block(self) -> bool:
        poller = select.poll()
        if self.connection:
            poller.register(self.connection, select.POLLOUT if self.is_writing else select.POLLIN)
        return bool(poller.poll(min(max(self.seconds, 0), MAX_WAIT_SECONDS) * 1000))


@dataclass(frozen=True)
class Work:
    """Call the user's function. The asyncio client also awaits its result."""

    function: Callable[[], object]

    def call(self) -> object:
        result = self.function()
        if isinstance(result, GeneratorType | AsyncGeneratorType):
            raise TypeError("work returned a generator, whose code a run does not execute; expected a plain function")
        return result


Operation: TypeAlias = Generator[Call | ReadSettings | RestartTimeout | Shielded | Wait | Work, Any, T]
"""Yields steps, and receives the result or the exception of each, so that both clients share it."""


def convert_to_seconds(duration: Duration) -> float:
    return duration.total_seconds() if isinstance(duration, timedelta) else duration


def encode_duration(duration: Duration | None) -> str:
    """Return nanoseconds, with 0 for None."""
    seconds = convert_to_seconds(duration or 0)
    if not 0 <= seconds * 1e9 <= _MAX_NANOSECONDS:
        raise errors.InvalidArgumentError(f"ttl is {duration!r}, expected 0 to 292 years")
    return str(math.ceil(seconds * 1e9))


def _shut_down(connection: socket.socket) -> None:
    """End the call although a forked process has a copy of the descriptor, which close alone would leave open."""
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


class Reservation:
    """An advisory lock on contended paths, until a commit uses it or it is released. A with block releases it."""

    def __init__(self, reservation_id: str, connection: socket.socket) -> None:
        self.reservation_id, self._connection = reservation_id, connection

    def release(self) -> None:
        _shut_down(self._connection)
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()


def find_socket() -> Path:
    """Return $SNAPWS_SOCKET, else the development cluster's first executor, else the system's."""
    if path := os.environ.get("SNAPWS_SOCKET"):
        return Path(path)
    state_directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
    development_socket = state_directory / "snapws/dev/executor-0/socket"
    is_installed = _SYSTEM_SOCKET.exists() or _SYSTEM_DIRECTORY.exists()  # The socket is absent during a restart.
    return _SYSTEM_SOCKET if is_installed and not os.path.exists(development_socket) else development_socket


@dataclass(frozen=True)
class Settings:
    server: str | Gateway
    """A string is the path of an executor's socket."""
    timeout: float = math.inf
    report_progress: Callable[[Progress], object] | None = None
    record_call: Callable[[Call, Message | None], None] | None = None
    """Given each call before it is sent, and again with its result."""
    mount_id: str = ""
    """If set, a call on any other mount raises NotFoundError."""
    mount_ids: dict[str, str] | None = None
    """The mount_id that the calls of one operation have returned for each encoded directory."""
    token: str = field(default="", repr=False)
    traceparent: str = ""

    def make_probe_settings(self) -> "Settings":
        return Settings(self.server, token=self.token)

    def describe_server(self) -> str:
        return f"gateway {self.server.url!r}" if isinstance(self.server, Gateway) else f"executor {self.server!r}"


def execute(settings: Settings, operation: Operation[T]) -> Generator[Wait | Work, Any, T]:
    """Make the calls of operation, and pass on its other steps."""
    mount_ids = {} if settings.mount_ids is None else settings.mount_ids
    settings = replace(settings, mount_ids=mount_ids)
    deadline = time.monotonic() + settings.timeout
    resume: Callable[[Any], Any] = operation.send
    outcome: object = None
    stall_detector = _StallDetector(settings)
    while True:
        try:
            step = resume(outcome)
        except StopIteration as end:
            return cast(T, end.value)
        resume = operation.send
        try:
            if isinstance(step, Call):
                if settings.record_call:
                    settings.record_call(step, None)
                outcome = yield from _Exchange(settings, step, deadline).run()
                if settings.record_call and isinstance(outcome, dict):
                    settings.record_call(step, outcome)
                if isinstance(outcome, dict) and step.method in ("Mount", "BeginCommit"):
                    mount_ids[outcome.get("directory") or step.message["directory"]] = outcome.get("mountId", "")
            elif isinstance(step, RestartTimeout):
                deadline = math.inf if step.is_unlimited else time.monotonic() + settings.timeout
            elif isinstance(step, ReadSettings):
                outcome = settings
            elif isinstance(step, Shielded):
                with contextlib.closing(stall_detector):
                    outcome = yield from _run_shielded(settings, step, stall_detector, deadline)
            else:
                outcome = yield step
        except GeneratorExit:
            raise
        except BaseException as error:
            resume, outcome = operation.throw, error


class _StallDetector:
    """Tells an executor that needs time for a clean-up from one that does not answer. It never blocks."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings.make_probe_settings()
        self._probe: Generator[Wait, bool, object] | None = None
        self._probe_time, self._wait = -math.inf, Wait(0)
        self._is_stalled = False

    def poll_stall(self) -> bool:
        """Advance the probe, and return whether one has been unanswered for _STALL_SECONDS."""
        now = time.monotonic()
        if self._is_stalled or (self._probe is None and now - self._probe_time < _STALL_POLL_SECONDS):
            return self._is_stalled
        try:
            if self._probe is None:
                self._probe = _Exchange(self._settings, Call("GetProgress", {}), math.inf).run()
                self._probe_time, self._wait = now, next(self._probe)
            while replace(self._wait, seconds=0).block():
                self._wait = self._probe.send(True)
            self._is_stalled = now - self._probe_time > _STALL_SECONDS
        except (StopIteration, errors.SnapwsError):  # An error is an answer too.
            self._probe = None
        return self._is_stalled

    def close(self) -> None:
        """End the probe. A stall stays known."""
        if self._probe:
            self._probe.close()
            self._probe = None


def _run_shielded(
    settings: Settings, shielded: Shielded, stall_detector: _StallDetector, call_deadline: float
) -> Generator[Wait, bool, object]:
    cause = shielded.cause
    interruption = None if isinstance(cause, Exception) else cause
    deadline, timeout = math.inf, settings.timeout
    if interruption or shielded.is_bounded:
        deadline, timeout = time.monotonic() + _CLEANUP_SECONDS, _CLEANUP_SECONDS
    if shielded.is_bounded:
        deadline = min(deadline, max(call_deadline, time.monotonic()) + _DEADLINE_GRACE_SECONDS)
    timeout = _PROBE_SECONDS if shielded.is_probing else timeout
    steps = execute(replace(settings, timeout=timeout, report_progress=None), shielded.operation)
    try:
        step = next(steps)
        while True:
            wait, remaining_seconds = cast(Wait, step), deadline - time.monotonic()
            is_stalled = False
            try:
                if interruption:
                    is_stalled = stall_detector.poll_stall()
                    remaining_seconds = 0 if is_stalled else min(remaining_seconds, _STALL_POLL_SECONDS)
                is_ready = yield replace(wait, seconds=min(wait.seconds, remaining_seconds))
            except GeneratorExit:
                raise
            except BaseException as error:
                if type(error) is not type(interruption):
                    interruption, deadline = error, min(deadline, time.monotonic() + _CLEANUP_SECONDS)
                is_ready = replace(wait, seconds=0).block()
            if is_ready or remaining_seconds > 0:
                step = steps.send(is_ready)
            else:
                reason = "the executor is silent" if is_stalled else "the timeout of the clean-up expired"
                step = steps.throw(errors.UnavailableError(reason))
    except StopIteration as end:
        if interruption is None or interruption is cause:
            return end.value
    except errors.SnapwsError as error:
        if interruption is None or interruption is cause:
            raise
        cause = error
    if kept_path := getattr(cause, "kept_path", None):
        errors.note_kept_mount(interruption, kept_path)
        errors.note_expiry(interruption, getattr(cause, "kept_until", None))
    raise interruption


class _SendError(Exception):
    """The connection ended before the request was complete."""


class _Exchange:
    """One call. Only a read through a gateway shares its connection with other calls.

    A mutation that met a closing connection would have an unknown outcome, whereas a read is only unavailable.
    """

    def __init__(self, settings: Settings, call: Call, deadline: float) -> None:
        self._settings, self._call, self._deadline = settings, call, deadline
        self._is_stream = call.is_reservation or call.receive is not None or call.upload is not None
        self._request_id = call.request_id
        self._http = h11.Connection(h11.CLIENT)
        self._body = bytearray()
        self._is_sent = False
        is_read = not call.is_mutation and not call.is_reservation and call.upload is None
        self._pool = settings.server.pool if is_read and isinstance(settings.server, Gateway) else None

    def run(self) -> Generator[Wait, bool, Any]:
        request = self._encode_request()
        idle_connection = self._pool.take_connection() if self._pool else None
        connection = self._connection = idle_connection or (yield from self._connect())
        with contextlib.ExitStack() as closer:
            closer.enter_context(connection)
            try:
                yield from self._send_request(request)
                message = yield from self._read_response()
                result = (yield from self._read_stream()) if message is None else message
                pool = self._pool if self._pool and (yield from self._finish_response()) else None
            except GeneratorExit:
                raise
            except BaseException:
                _shut_down(connection)
                raise
            if pool:
                closer.pop_all()
                pool.add_connection(connection)
            return result

    def _finish_response(self) -> Generator[Wait, bool, bool]:
        """Read the end of a stream's body, and return whether the connection can take another request."""
        with contextlib.suppress(errors.UnavailableError):  # The call has its result.
            while self._http.their_state is h11.SEND_BODY:
                yield from self._receive_event()
        return self._http.their_state is h11.DONE and self._http.trailing_data == (b"", False)

    def _read_response(self) -> Generator[Wait, bool, Message | None]:
        """Return the result of a unary call, or None at the start of a stream."""
        response = cast(h11.Response, (yield from self._receive_event()))
        is_success = response.status_code == HTTPStatus.OK
        if is_success and self._is_stream:
            return None
        while (yield from self._extend_body()):
            pass
        if (b"content-type", b"application/json") not in response.headers or not self._body.startswith(b"{"):
            if response.status_code == HTTPStatus.NOT_FOUND:
                server = self._settings.describe_server()
                raise UnimplementedCallError(f"{server} does not implement {self._call.method}, so upgrade it")
            raise self._describe_lost_reply(f"HTTP status {response.status_code}")
        try:
            message: Message = json.loads(self._body)
        except ValueError as error:  # Behind an HTTP/1.0 proxy, only this shows that a response was cut off.
            raise self._describe_lost_reply(f"the response is incomplete: {error}") from error
        if not is_success:
            raise self._decode_error(message)
        return message

    def _encode_message(self, message: Message) -> bytes:
        try:
            body = json.dumps(message, ensure_ascii=False).encode()
        except UnicodeEncodeError as error:
            raise errors.InvalidArgumentError(f"names, labels and messages must be UTF-8: {error}") from error
        return _ENVELOPE_HEADER.pack(0, len(body)) + body if self._is_stream else body

    def _encode_request(self) -> bytes:
        """Return the header and the first message."""
        body = self._encode_message(self._call.message)
        server = self._settings.server
        authority, base_path = ("executor", "") if isinstance(server, str) else (server.authority, server.path)
        headers = [
            ("Host", authority),
            ("Connection", "keep-alive" if self._pool else "close"),
            ("Content-Type", "application/connect+json" if self._is_stream else "application/json"),
            ("Content-Length", str(len(body))) if self._call.upload is None else ("Transfer-Encoding", "chunked"),
            ("Snapws-Request-Id", self._request_id),
        ]
        if self._settings.traceparent:
            headers.append(("Traceparent", self._settings.traceparent))
        if token := self._settings.token.strip():
            if not is_visible_ascii(token):
                raise errors.PermissionDeniedError("the token is invalid: it has a space or a character outside ASCII")
            headers.append(("Authorization", f"Bearer {token}"))
        directory = self._call.message.get("directory", "")
        if mount_id := self._settings.mount_id or (self._settings.mount_ids or {}).get(directory):
            headers.append(("Snapws-Mount-Id", mount_id))
        timeout = self._deadline - time.monotonic()
        if timeout <= 0:
            raise errors.UnavailableError(f"the timeout expired before {self._call.method} was sent")
        if timeout < math.inf and not self._call.is_reservation:
            # The executor's deadline comes first, so that its verdict arrives in time.
            milliseconds = int((timeout - min(timeout / 5, 1)) * 1000)
            headers.append(("Connect-Timeout-Ms", str(min(max(milliseconds, 1), _MAX_TIMEOUT_MILLISECONDS))))
        request = h11.Request(
            method="POST", target=f"{base_path}/snapws.v1.ExecutorService/{self._call.method}", headers=headers
        )
        return self._encode_events(request, h11.Data(body))

    def _encode_events(self, *events: h11.Event) -> bytes:
        return b"".join(self._http.send(event) or b"" for event in events)

    def _check_deadline(self) -> None:
        if time.monotonic() >= self._deadline:
            raise self._describe_lost_reply("the timeout expired")

    def _read_upload(self, upload: BinaryIO) -> Generator[Wait, bool, bytes]:
        """Return the next bytes of upload, or b"" at EOF. The deadline interrupts only the read of a pipe."""
        # The types must be exact, because a subclass or a wrapper may not read from its descriptor.
        source, read_pipe = (upload.raw, upload.read1) if type(upload) is io.BufferedReader else (upload, upload.read)
        data: bytes | None
        if type(source) is io.FileIO and source.readable() and stat.S_ISFIFO(os.fstat(source.fileno()).st_mode):
            while not (yield Wait(self._deadline - time.monotonic(), source)):
                self._check_deadline()
            data = read_pipe(_UPLOAD_BYTES)
        else:
            data = upload.read(_UPLOAD_BYTES)  # read1 would report EAGAIN as EOF.
        if data is None:
            raise errors.InvalidArgumentError("the input is in non-blocking mode and has no data; nothing was saved")
        return data

    def _send_request(self, request: bytes) -> Generator[Wait, bool, None]:
        """A server that rejects a request stops reading it. The response then has the cause."""
        with contextlib.suppress(_SendError):
            yield from self._send_messages(request)

    def _send_messages(self, request: bytes) -> Generator[Wait, bool, None]:
        for part in self._call.upload or ():
            if isinstance(part, dict):
                request += self._encode_events(h11.Data(self._encode_message(part)))
                continue
            while True:
                yield from self._send(request)  # The header precedes the first read, which can take any time.
                yield from self._wait(is_writing=True)
                self._call.before_read(part)
                data = yield from self._read_upload(part)
                self._call.after_read(part, data)
                self._check_deadline()
                if data == b"":
                    break
                message = self._encode_message({"data": base64.b64encode(data).decode()})
                request = self._encode_events(h11.Data(message))
            request = b""
            yield from self._wait(is_writing=True)
        if self._call.upload is not None:
            request += self._encode_events(h11.Data(self._encode_message({"isLast": True})))
        yield from self._send(request + self._encode_events(h11.EndOfMessage()))
        self._is_sent = True

    def _connect(self) -> Generator[Wait, bool, socket.socket]:
        if isinstance(server := self._settings.server, str):
            return self._connect_to_socket(server)
        with contextlib.closing(PendingConnection(server)) as pending:
            while not (yield Wait(self._deadline - time.monotonic(), pending.done)):
                self._check_deadline()
            return pending.take_connection()

    def _connect_to_socket(self, path: str) -> socket.socket:
        address = path
        try:
            with contextlib.ExitStack() as temporary, contextlib.ExitStack() as on_failure:
                if len(os.fsencode(path)) > _MAX_SOCKET_PATH_BYTES:
                    directory = os.open(os.path.dirname(path), os.O_PATH)
                    temporary.callback(os.close, directory)
                    address = f"/proc/self/fd/{directory}/{os.path.basename(path)}"
                connection = on_failure.enter_context(socket.socket(socket.AF_UNIX))
                connection.setblocking(False)
                connection.connect(address)  # A Unix socket connects or fails at once.
                on_failure.pop_all()
                return connection
        except OSError as error:
            is_denied = isinstance(error, PermissionError)
            error_class = errors.PermissionDeniedError if is_denied else errors.UnavailableError
            raise error_class(f"cannot connect to executor {path!r}: {error}") from error

    def _send(self, request: bytes) -> Generator[Wait, bool, None]:
        remaining = memoryview(request)
        flags = 0 if isinstance(self._connection, ssl.SSLSocket) else socket.MSG_NOSIGNAL
        while True:
            try:
                remaining = remaining[self._connection.send(remaining, flags) :]
            except ssl.SSLWantWriteError:
                pass
            except OSError as error:
                raise _SendError from error
            if not remaining:
                return
            yield from self._wait(is_writing=True)

    def _receive_event(self) -> Generator[Wait, bool, object]:
        try:
            while (event := self._http.next_event()) is h11.NEED_DATA:
                yield from self._wait()
                self._receive_data()
        except h11.RemoteProtocolError as error:
            raise self._describe_lost_reply(str(error)) from error
        return event

    def _receive_data(self) -> None:
        """_RECEIVE_BYTES exceeds a TLS record, so no decrypted byte stays where a wait cannot see it."""
        try:
            self._http.receive_data(self._connection.recv(_RECEIVE_BYTES))
        except ssl.SSLWantReadError:
            pass
        except OSError as error:
            if error.errno is None:
                raise  # A signal handler raised it.
            raise self._describe_lost_reply(str(error)) from error

    def _extend_body(self) -> Generator[Wait, bool, bool]:
        """Return whether the response had more data."""
        event = yield from self._receive_event()
        if isinstance(event, h11.Data):
            self._body += event.data
        return isinstance(event, h11.Data)

    def _wait(self, *, is_writing: bool = False) -> Generator[Wait, bool, None]:
        report = self._settings.report_progress
        interval = _PROGRESS_INTERVAL_SECONDS if report else math.inf
        # A wait without a deadline still ends once the executor does not answer a probe within the timeout.
        is_probing = self._deadline == math.inf and self._settings.timeout < math.inf
        if is_probing:
            interval = self._settings.timeout
        while not (yield Wait(min(interval, self._deadline - time.monotonic()), self._connection, is_writing)):
            self._check_deadline()
            probe_settings = self._settings.make_probe_settings()
            if is_probing:
                probe_deadline = time.monotonic() + self._settings.timeout
                with contextlib.suppress(errors.NotFoundError):
                    yield from _Exchange(probe_settings, Call("GetProgress", {}), probe_deadline).run()
            elif report:
                call = Call("GetProgress", {"requestId": self._request_id})
                try:
                    progress = yield from _Exchange(probe_settings, call, self._deadline).run()
                except errors.SnapwsError:
                    continue  # The call itself reports any failure.
                if phase := progress.get("phase"):
                    report(Progress(phase, int(progress.get("doneBytes", 0)), int(progress.get("totalBytes", 0))))

    def _read_bytes(self, length: int) -> Generator[Wait, bool, bytearray]:
        while len(self._body) < length:
            if not (yield from self._extend_body()):
                raise self._describe_lost_reply("the stream has no final message")
        data = self._body[:length]
        del self._body[:length]
        return data

    def _read_message(self) -> Generator[Wait, bool, Message | None]:
        """Return the next message of the stream, or None at its end."""
        flags, length = _ENVELOPE_HEADER.unpack((yield from self._read_bytes(_ENVELOPE_HEADER.size)))
        message: Message = json.loads((yield from self._read_bytes(length)))
        if not flags & _END_OF_STREAM:
            return message
        if "error" in message:
            raise self._decode_error(message["error"])
        return None

    def _read_stream(self) -> Generator[Wait, bool, Reservation | Message | None]:
        """Return the reservation, or else the last message."""
        last_message = None
        while (message := (yield from self._read_message())) is not None:
            if self._call.is_reservation:
                return Reservation(message["reservationId"], self._connection.dup())
            if self._call.receive:
                self._call.receive(message)
            last_message = message
        return last_message

    def _describe_lost_reply(self, reason: str) -> errors.SnapwsError:
        """The executor handles a request only once it has all of it."""
        may_be_applied = self._call.is_mutation and self._is_sent
        error_class = errors.OutcomeUnknownError if may_be_applied else errors.UnavailableError
        return error_class(f"no reply from {self._settings.describe_server()}: {reason}")

    def _decode_error(self, error: Message) -> errors.SnapwsError:
        if unknown := re.match(_UNKNOWN_FIELD_PATTERN, error.get("message", "")):
            server = self._settings.describe_server()
            refusal = UnknownFieldError(
                f"{server} is too old to know {unknown[1]}, and nothing was changed: upgrade it"
            )
            refusal.field = unknown[1]
            return refusal
        for detail in error.get("details", []):
            if detail["type"] == "snapws.v1.Error":
                return decode_error_detail(base64.b64decode(detail["value"] + "=="))
        # Connect itself refuses a request that is malformed or too large, before the executor handles it.
        refusals = {"invalid_argument": errors.InvalidArgumentError, "resource_exhausted": errors.LimitExceededError}
        if error_class := refusals.get(error.get("code", "")):
            return error_class(error.get("message"))
        return self._describe_lost_reply(str(error))


class Stream(_Exchange):
    """A streaming call whose caller asks for each message. The client's timeout bounds all of it."""

    def __init__(self, settings: Settings, call: Call) -> None:
        super().__init__(settings, call, time.monotonic() + settings.timeout)
        self._is_stream, self._pool = True, None
        self._request = self._encode_request()
        self._is_connected = False

    def receive(self) -> Operation[Message | None]:
        """Return the next message, or None at the end."""
        if not self._is_connected:
            self._connection = yield from self._connect()
            self._is_connected = True
            yield from self._send_request(self._request)
            yield from self._read_response()
        return (yield from self._read_message())

    def close(self) -> None:
        if self._is_connected:
            self._connection.close()


class UnimplementedCallError(errors.InternalError):
    """The executor is older than this client."""


class UnknownFieldError(errors.InvalidArgumentError):
    """The server is older than this client."""

    field = ""


def decode_error_detail(data: bytes) -> errors.SnapwsError:
    """Decode a snapws.v1.Error, which Connect sends in the binary encoding even to a JSON client."""
    fields = _Fields(data)
    code, message = fields.get_text(1), fields.get_text(2)
    conflicts = [
        Conflict(
            os.fsdecode(conflict.get_bytes(1)),
            conflict.integers.get(2, 0),
            conflict.get_text(3),
            {label.get_text(1): label.get_text(2) for label in map(_Fields, conflict.strings[4])},
        )
        for conflict in map(_Fields, fields.strings[3])
    ]
    error: errors.SnapwsError = _ERROR_CLASSES.get(code, errors.InternalError)(message)
    if isinstance(error, errors.ConflictError):
        error.conflicts = conflicts
    error.committed_generation = fields.integers.get(5, 0)
    error._is_from_executor = True
    error._needs_acknowledgement = bool(fields.integers.get(6))
    error._concerns_earlier_request = bool(fields.integers.get(7))
    error._unkeyed_generation = fields.integers.get(47, 0)
    return error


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
