"""What the blocking and the asyncio client have in common."""

import contextlib
import copy
import dataclasses
import inspect
import math
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self, TypeVar

from ._protocol import Settings, StrPath, find_socket
from .errors import NotFoundError, SnapwsError, note_kept_mount
from .results import MountInfo, Progress

MAX_WAIT_SECONDS = 3600.0
"""Bounds one wait, since neither poll nor an event loop takes an infinite number."""

Method = TypeVar("Method", bound=Callable[..., Any])


def copy_documentation(operation: Callable[..., Any], method: Method, bound_count: int = 0) -> Method:
    """Give method the name, docstring and parameters of operation, without its first bound_count ones."""
    method.__name__, method.__doc__ = operation.__name__, operation.__doc__
    parameters = list(inspect.signature(operation).parameters.values())[bound_count:]
    receiver = inspect.Parameter("self", inspect.Parameter.POSITIONAL_ONLY)
    vars(method)["__signature__"] = inspect.Signature([receiver, *parameters])
    return method


class BaseClient:
    def __init__(self, socket: StrPath | None = None, *, timeout: float | None = None) -> None:
        socket_path = str(Path(socket or find_socket()).absolute())
        self._settings = Settings(socket_path, math.inf if timeout is None else timeout)

    def with_timeout(self, timeout: float | None) -> Self:
        """Return a client with another timeout."""
        return self._replace_settings(timeout=math.inf if timeout is None else timeout)

    def with_progress(self, report: Callable[[Progress], object]) -> Self:
        """Return a client whose slow calls invoke report several times a second."""
        return self._replace_settings(report_progress=report)

    def _replace_settings(self, **changes: Any) -> Self:
        client = copy.copy(self)
        client._settings = dataclasses.replace(self._settings, **changes)
        return client


class BaseMount:
    def __init__(self, info: MountInfo) -> None:
        self.info = info
        """The mount as it was created. After a rebase, get_status has the current generation."""

    @property
    def path(self) -> Path:
        return self.info.path

    @property
    def generation(self) -> int:
        return self.info.generation

    def __fspath__(self) -> str:
        return str(self.path)

    @contextlib.contextmanager
    def _report_kept_mount(self, pending_error: BaseException | None) -> Iterator[None]:
        """Wrap the unmount at the end of a with block, so that its failure does not hide the block's own error."""
        try:
            yield
        except NotFoundError:
            pass  # The block unmounted it.
        except SnapwsError as error:
            note_kept_mount(pending_error or error, self.path)
            if pending_error is None:
                raise
