"""The blocking client."""

import contextlib
from collections.abc import Callable
from typing import Concatenate, ParamSpec, Self, TypeVar, cast

import httpx

from . import _operations as operations
from ._base import CONNECTION_LIMITS, BaseClient, BaseMount, copy_documentation
from ._protocol import Call, Exchange, Message, Operation, StrPath
from .results import MountInfo

P = ParamSpec("P")
T = TypeVar("T")


def _expose(operation: Callable[P, Operation[T]]) -> Callable[Concatenate["Client", P], T]:
    def method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return client._execute(operation(*args, **kwargs))

    return copy_documentation(operation, method)


def _expose_mount(operation: Callable[P, Operation[MountInfo]]) -> Callable[Concatenate["Client", P], "Mount"]:
    def method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> "Mount":
        return Mount(client, client._execute(operation(*args, **kwargs)))

    return copy_documentation(operation, method)


def _bind(operation: Callable[Concatenate[StrPath, P], Operation[T]]) -> Callable[Concatenate["Mount", P], T]:
    def method(mount: "Mount", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return mount._client._execute(operation(mount.path, *args, **kwargs))

    return copy_documentation(operation, method, bound_count=1)


class Client(BaseClient):
    """A client of one executor, safe for use by several threads.

    socket defaults to that of the command line. timeout bounds each operation in seconds, retries included.
    """

    def __init__(self, socket: StrPath | None = None, *, timeout: float | None = None) -> None:
        super().__init__(socket, timeout)
        self._transport = httpx.HTTPTransport(uds=self._endpoint.address, limits=CONNECTION_LIMITS)

    def close(self) -> None:
        """Close the connections. Mounts are not affected."""
        self._transport.close()
        self._endpoint.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _execute(self, operation: Operation[T]) -> T:
        deadline = self._get_deadline()
        call = next(operation)
        while True:
            response = self._send(call, deadline)
            try:
                call = operation.send(response)
            except StopIteration as end:
                return cast(T, end.value)

    def _send(self, call: Call, deadline: float | None) -> Message:
        exchange = Exchange(self._endpoint, call, deadline)
        try:
            with contextlib.closing(self._transport.handle_request(exchange.request)) as response:
                for data in response.iter_bytes():
                    exchange.feed(response, data)
        except httpx.TransportError as error:
            raise exchange.classify_failure(error) from error
        return exchange.finish(response)

    mount = _expose_mount(operations.mount)
    create = _expose(operations.create)
    fork = _expose(operations.fork)
    list_workspaces = _expose(operations.list_workspaces)
    delete = _expose(operations.delete)
    undelete = _expose(operations.undelete)
    get_rules = _expose(operations.get_rules)
    set_rules = _expose(operations.set_rules)
    list_mounts = _expose(operations.list_mounts)
    get_status = _expose(operations.get_status)
    commit = _expose(operations.commit)
    rebase = _expose(operations.rebase)
    unmount = _expose(operations.unmount)
    read_log = _expose(operations.read_log)
    diff = _expose(operations.diff)
    restore = _expose(operations.restore)
    tag = _expose(operations.tag)
    delete_tag = _expose(operations.delete_tag)
    export = _expose(operations.export)
    prefetch = _expose(operations.prefetch)
    locate = _expose(operations.locate)
    collect = _expose(operations.collect)
    verify = _expose(operations.verify)
    get_cluster_status = _expose(operations.get_cluster_status)


class Mount(BaseMount):
    """A private snapshot. A with block unmounts it at its end, and never commits or discards changes."""

    def __init__(self, client: Client, info: MountInfo) -> None:
        super().__init__(info)
        self._client = client

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        with self._report_kept_mount(error):
            self.unmount()

    get_status = _bind(operations.get_status)
    commit = _bind(operations.commit)
    rebase = _bind(operations.rebase)
    unmount = _bind(operations.unmount)
