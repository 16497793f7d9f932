"""What the blocking and the asyncio client have in common."""

import contextlib
import copy
import inspect
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self, TypeVar

import httpx

from ._protocol import Endpoint, StrPath
from .errors import NotFoundError, SnapwsError
from .results import MountInfo

CONNECTION_LIMITS = httpx.Limits(max_connections=None, max_keepalive_connections=64)

Method = TypeVar("Method", bound=Callable[..., Any])


def copy_documentation(operation: Callable[..., Any], method: Method, bound_count: int = 0) -> Method:
    """Give method the name, docstring and parameters of operation, without its first bound_count ones."""
    method.__name__, method.__doc__ = operation.__name__, operation.__doc__
    parameters = list(inspect.signature(operation).parameters.values())[bound_count:]
    receiver = inspect.Parameter("self", inspect.Parameter.POSITIONAL_ONLY)
    vars(method)["__signature__"] = inspect.Signature([receiver, *parameters])
    return method


class BaseClient:
    def __init__(self, socket: StrPath | None, timeout: float | None) -> None:
        self._endpoint = Endpoint(socket)
        self._timeout = timeout

    def with_timeout(self, timeout: float | None) -> Self:
        """Return a client with another timeout, which shares this one's connections."""
        client = copy.copy(self)
        client._timeout = timeout
        return client

    def _get_deadline(self) -> float | None:
        return None if self._timeout is None else time.monotonic() + self._timeout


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
            (pending_error or error).add_note(f"the mount is kept at {str(self.path)!r}")
            if pending_error is None:
                raise
