"""The asyncio client."""

import asyncio
import inspect
from collections.abc import Callable, Coroutine, Generator
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, cast

from . import _operations as operations
from . import _rerun
from ._base import MAX_WAIT_SECONDS, BaseClient, BaseMount, copy_documentation
from ._protocol import Operation, StrPath, Wait, Work, execute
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


async def _perform_step(step: Wait | Work) -> object:
    if isinstance(step, Work):
        result = step.function()
        return await result if inspect.isawaitable(result) else result
    if not step.connection:
        return await asyncio.sleep(step.seconds, False)
    loop = asyncio.get_running_loop()
    is_ready: asyncio.Future[bool] = loop.create_future()

    def set_result(value: bool) -> None:
        if not is_ready.done():
            is_ready.set_result(value)

    add, remove = (loop.add_writer, loop.remove_writer) if step.is_writing else (loop.add_reader, loop.remove_reader)
    add(step.connection.fileno(), set_result, True)
    timer = loop.call_later(min(step.seconds, MAX_WAIT_SECONDS), set_result, False)
    try:
        return await is_ready
    finally:
        timer.cancel()
        remove(step.connection.fileno())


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

    async def close(self) -> None:
        """Do nothing: no connection outlives its call. Mounts are not affected."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _execute(self, operation: Operation[T]) -> T:
        steps = execute(self._settings, operation)
        resume: Callable[[Any], Wait | Work] = steps.send
        outcome: object = None
        while True:
            try:
                step = resume(outcome)
            except StopIteration as end:
                return cast(T, end.value)
            try:
                resume, outcome = steps.send, await _perform_step(step)
            except BaseException as error:
                resume, outcome = steps.throw, error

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
    run = _expose(_rerun.run)
    reserve = _expose(operations.reserve)
    drain = _expose(operations.drain)
    cancel_drain = _expose(operations.cancel_drain)
    cleanup = _expose(operations.cleanup)
    list_open_mounts = _expose(operations.list_open_mounts)
    list_contended_paths = _expose(operations.list_contended_paths)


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
