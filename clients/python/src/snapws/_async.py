"""The asyncio client."""

import contextlib
from collections.abc import Callable, Coroutine, Generator
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, cast

import httpx

from . import _operations as operations
from ._base import CONNECTION_LIMITS, BaseClient, BaseMount, copy_documentation
from ._protocol import Call, Exchange, Message, Operation, StrPath
from .results import MountInfo

P = ParamSpec("P")
T = TypeVar("T")


class PendingMount:
    """The result of AsyncClient.mount, for use with either await or async with."""

    def __init__(self, client: "AsyncClient", operation: Operation[MountInfo]) -> None:
        self._client, self._operation = client, operation

    def __await__(self) -> Generator[Any, None, "AsyncMount"]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> "AsyncMount":
        self._mount = AsyncMount(self._client, await self._client._execute(self._operation))
        return self._mount

    async def __aexit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        await self._mount.__aexit__(error_type, error, traceback)


def _expose(operation: Callable[P, Operation[T]]) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    async def method(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await client._execute(operation(*args, **kwargs))

    return copy_documentation(operation, method)


def _expose_mount(
    operation: Callable[P, Operation[MountInfo]],
) -> Callable[Concatenate["AsyncClient", P], PendingMount]:
    def method(client: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> PendingMount:
        return PendingMount(client, operation(*args, **kwargs))

    return copy_documentation(operation, method)


def _bind(
    operation: Callable[Concatenate[StrPath, P], Operation[T]],
) -> Callable[Concatenate["AsyncMount", P], Coroutine[Any, Any, T]]:
    async def method(mount: "AsyncMount", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await mount._client._execute(operation(mount.path, *args, **kwargs))

    return copy_documentation(operation, method, bound_count=1)


class AsyncClient(BaseClient):
    """Client for asyncio. A cancelled operation that changes something has an unknown outcome."""

    def __init__(self, socket: StrPath | None = None, *, timeout: float | None = None) -> None:
        super().__init__(socket, timeout)
        self._transport = httpx.AsyncHTTPTransport(uds=self._endpoint.address, limits=CONNECTION_LIMITS)

    async def close(self) -> None:
        """Close the connections. Mounts are not affected."""
        await self._transport.aclose()
        self._endpoint.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _execute(self, operation: Operation[T]) -> T:
        deadline = self._get_deadline()
        call = next(operation)
        while True:
            response = await self._send(call, deadline)
            try:
                call = operation.send(response)
            except StopIteration as end:
                return cast(T, end.value)

    async def _send(self, call: Call, deadline: float | None) -> Message:
        exchange = Exchange(self._endpoint, call, deadline)
        try:
            async with contextlib.aclosing(await self._transport.handle_async_request(exchange.request)) as response:
                async for data in response.aiter_bytes():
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


class AsyncMount(BaseMount):
    """A private snapshot. An async with block unmounts it at its end, and never commits or discards changes."""

    def __init__(self, client: AsyncClient, info: MountInfo) -> None:
        super().__init__(info)
        self._client = client

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        with self._report_kept_mount(error):
            await self.unmount()

    get_status = _bind(operations.get_status)
    commit = _bind(operations.commit)
    rebase = _bind(operations.rebase)
    unmount = _bind(operations.unmount)
