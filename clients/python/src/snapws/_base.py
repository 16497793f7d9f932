"""What the blocking and the asyncio client have in common."""

import copy
import dataclasses
import functools
import inspect
import math
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self, TypeVar

from . import errors
from ._gateway import Gateway, is_visible_ascii
from ._protocol import Call, Duration, Message, Operation, Settings, StrPath, convert_to_seconds, find_socket
from ._scope import Scope
from .results import MountInfo, Progress

Method = TypeVar("Method", bound=Callable[..., Any])


def copy_documentation(operation: Callable[..., Any], method: Method, bound_count: int = 0) -> Method:
    """Give method the name, docstring and parameters of operation, without its first bound_count ones."""
    method.__name__, method.__doc__ = operation.__name__, operation.__doc__
    parameters = list(inspect.signature(operation).parameters.values())[bound_count:]
    receiver = inspect.Parameter("self", inspect.Parameter.POSITIONAL_ONLY)
    vars(method)["__signature__"] = inspect.Signature([receiver, *parameters])
    return method


class BaseClient:
    def __init__(
        self,
        socket: StrPath | None = None,
        *,
        timeout: Duration | None = None,
        endpoint: str | None = None,
        token: str | None = None,
        ca_file: StrPath | None = None,
    ) -> None:
        if socket and endpoint:
            raise errors.InvalidArgumentError("socket and endpoint are both set, expected at most one")
        server: str | Gateway
        if not socket and (endpoint := endpoint or os.environ.get("SNAPWS_ENDPOINT")):
            ca_file = ca_file or os.environ.get("SNAPWS_CA_FILE")
            server = Gateway.parse(endpoint, os.path.abspath(ca_file) if ca_file else None)
        else:
            server = str(Path(socket or find_socket()).absolute())
        token = os.environ.get("SNAPWS_TOKEN", "") if token is None else token
        self._settings = Settings(server, math.inf if timeout is None else convert_to_seconds(timeout), token=token)

    def with_token(self, token: str | None) -> Self:
        """Return a client that sends another token. With None or "" it sends none, and never this client's."""
        return self._replace_settings(token=token or "")

    def with_traceparent(self, traceparent: str) -> Self:
        """Return a client whose calls continue the trace that this W3C header value names."""
        if not is_visible_ascii(traceparent):
            raise errors.InvalidArgumentError(f"traceparent is {traceparent!r}, expected 00-TRACE_ID-SPAN_ID-FLAGS")
        return self._replace_settings(traceparent=traceparent)

    def with_timeout(self, timeout: Duration | None) -> Self:
        """Return a client with another timeout."""
        return self._replace_settings(timeout=math.inf if timeout is None else convert_to_seconds(timeout))

    def with_progress(self, report: Callable[[Progress], object]) -> Self:
        """Return a client whose slow calls invoke report several times a second."""
        return self._replace_settings(report_progress=report)

    def _close_idle_connections(self) -> None:
        if isinstance(self._settings.server, Gateway):
            self._settings.server.pool.close_connections()

    def _replace_settings(self, **changes: Any) -> Self:
        client = copy.copy(self)
        client._settings = dataclasses.replace(self._settings, **changes)
        return client


class BaseMount:
    def __init__(self, info: MountInfo, *, needs_ttl: bool = True) -> None:
        self._needs_ttl = needs_ttl
        self.info = info
        """The mount as it was created. After a rebase, get_status has the current generation."""

    @functools.cached_property
    def _scope(self) -> Scope:
        """It is created late, because it cannot be pickled."""
        return Scope(self.info)

    @property
    def path(self) -> Path:
        return self.info.path

    @property
    def generation(self) -> int:
        return self.info.generation

    def __fspath__(self) -> str:
        return str(self.path)

    def _record_call(self, call: Call, response: Message | None) -> None:
        is_commit = call.method in ("Commit", "CommitPaths")
        if is_commit and response and response.get("changed") and "_scope" in vars(self):
            self._scope.committed_generation = int(response["generation"])
        elif call.method == "Unmount" and response is not None and "_scope" in vars(self):
            self._scope.record_unmount()

    def _enter_scope(self) -> Operation[None]:
        self._scope = Scope(self.info)
        yield from self._scope.enter(needs_ttl=self._needs_ttl)
        self.info = self._scope.info
