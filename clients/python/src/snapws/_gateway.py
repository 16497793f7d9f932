"""The TLS connections to a gateway."""

import collections
import contextlib
import functools
import os
import select
import socket
import ssl
import threading
import time
import urllib.parse
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Self

from . import errors

_CONNECT_SECONDS = 10.0
_HTTPS_PORT = 443
_MAX_IDLE_CONNECTIONS = 16
_MAX_IDLE_SECONDS = 10.0
"""Far below the idle timeouts of a gateway and of common proxies."""


def _has_input(connection: socket.socket) -> bool:
    """On an idle connection, any input is the server's end of it."""
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(0))


class ConnectionPool:
    """The idle connections of reads. It has no lock, which a fork could leave locked: each deque call is atomic."""

    def __init__(self) -> None:
        self._idle: collections.deque[tuple[socket.socket, int, float]] = collections.deque()

    def take_connection(self) -> socket.socket | None:
        """Return the newest connection that this process made, unless it has ended or been idle for too long."""
        with contextlib.suppress(IndexError):
            while True:
                connection, process_id, expiry_time = self._idle.pop()
                if process_id == os.getpid() and time.monotonic() < expiry_time and not _has_input(connection):
                    return connection
                connection.close()  # It sends nothing while the parent of a fork has the descriptor.
        return None

    def add_connection(self, connection: socket.socket) -> None:
        # The next request must not wait for a dead host longer than a new connection would.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(_CONNECT_SECONDS * 1000))
        self._idle.append((connection, os.getpid(), time.monotonic() + _MAX_IDLE_SECONDS))
        self.close_connections(_MAX_IDLE_CONNECTIONS)

    def close_connections(self, retained_count: int = 0) -> None:
        with contextlib.suppress(IndexError):
            while len(self._idle) > retained_count:
                self._idle.popleft()[0].close()

    def __del__(self) -> None:
        self.close_connections()


@dataclass(frozen=True)
class Gateway:
    url: str
    host: str
    port: int
    authority: str
    path: str
    ca_file: str | None

    @classmethod
    def parse(cls, url: str, ca_file: str | None) -> Self:
        error = errors.InvalidArgumentError(f"endpoint is {url!r}, expected https://HOST[:PORT][/PATH]")
        try:
            parts = urllib.parse.urlsplit(url)
            port = parts.port or _HTTPS_PORT
        except ValueError:
            raise error from None
        has_only_path = not (parts.query or parts.fragment or "@" in parts.netloc)
        if parts.scheme != "https" or not parts.hostname or not has_only_path or not is_visible_ascii(url):
            raise error
        gateway = cls(url, parts.hostname, port, parts.netloc, parts.path.rstrip("/"), ca_file)
        try:
            _ = gateway._context
        except OSError as cause:
            raise errors.InvalidArgumentError(f"cannot read the CA file {ca_file!r}: {cause}") from cause
        return gateway

    @functools.cached_property
    def _context(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.ca_file)

    @functools.cached_property
    def pool(self) -> ConnectionPool:
        return ConnectionPool()

    def __getstate__(self) -> dict[str, object]:
        """Leave out the TLS context and the connections, which cannot be pickled."""
        return {name: value for name, value in vars(self).items() if name not in ("_context", "pool")}

    def connect(self) -> ssl.SSLSocket:
        """Block until the handshake is complete."""
        try:
            with socket.create_connection((self.host, self.port), _CONNECT_SECONDS) as plain:
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                plain.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                    plain.setsockopt(socket.IPPROTO_TCP, option, int(_CONNECT_SECONDS))
                connection = self._context.wrap_socket(plain, server_hostname=self.host)
        except ssl.SSLCertVerificationError as error:
            message = f"the certificate of gateway {self.url!r} is not trusted; SNAPWS_CA_FILE names its CA: {error}"
            raise errors.PermissionDeniedError(message) from error
        except (OSError, UnicodeError) as error:
            raise errors.UnavailableError(f"cannot connect to gateway {self.url!r}: {error}") from error
        connection.setblocking(False)
        return connection


class PendingConnection:
    """Connects in a thread, because resolving a name has no non-blocking form. done is readable once it has ended."""

    def __init__(self, gateway: Gateway) -> None:
        self._future: Future[ssl.SSLSocket] = Future()
        self._is_taken = False
        self.done, notifier = socket.socketpair()
        threading.Thread(target=self._connect, args=(gateway, notifier), daemon=True).start()

    def _connect(self, gateway: Gateway, notifier: socket.socket) -> None:
        try:
            self._future.set_result(gateway.connect())
        except Exception as error:
            self._future.set_exception(error)
        with notifier, contextlib.suppress(OSError):
            notifier.shutdown(socket.SHUT_WR)  # A forked process may have a copy of the descriptor.

    def take_connection(self) -> ssl.SSLSocket:
        self._is_taken = True
        return self._future.result()

    def close(self) -> None:
        """Also close a connection that was not taken, now or when it is made."""
        self.done.close()
        if not self._is_taken:
            self._future.add_done_callback(_close_connection)


def _close_connection(future: Future[ssl.SSLSocket]) -> None:
    if future.exception() is None:
        future.result().close()


def is_visible_ascii(text: str) -> bool:
    return all(" " < character <= "~" for character in text)
