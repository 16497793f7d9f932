"""The asyncio client."""

import asyncio
import contextlib
import functools
import inspect
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Mapping
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, cast

from . import _checkpoints, _files, _listing, _maintenance, _namespaces, _proposals, _purge, _rerun, _watch
from . import _operations as operations
from ._base import BaseClient, BaseMount, copy_documentation
from ._protocol import MAX_WAIT_SECONDS, Operation, Stream, StrPath, Wait, Work, execute
from .results import MountInfo, Workspace

P = ParamSpec("P")
T = TypeVar("T")


class PendingMount:
    """The result of AsyncClient.mount, for use with either await or async with."""

    def __init__(self, client: "AsyncClient", operation: "functools.partial[Operation[MountInfo]]") -> None:
        self._client, self._operation = client, operation

    async def _create(self, **options: object) -> "AsyncMount":
        needs_ttl = (self._operation.keywords | options).get("ttl") is None
        return AsyncMount(self._client, await self._client._execute(self._operation(**options)), needs_ttl=needs_ttl)

    def __await__(self) -> Generator[Any, None, "AsyncMount"]:
        return self._create().__await__()

    async def __aenter__(self) -> "AsyncMount":
        # Sending the TTL saves a call. A repeat of a request_id must send what the first call did.
        options = self._operation.keywords
        is_default = options.get("ttl") is None and not options.get("request_id")
        self._mount = await (self._create(ttl=operations.DEFAULT_TTL) if is_default else self._create())
        return await self._mount.__aenter__()

    async def __aexit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        await self._mount.__aexit__(error_type, error, traceback)


async def _perform_step(step: Wait | Work) -> object:
    if isinstance(step, Work):
        result = step.call()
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
        return PendingMount(client, functools.partial(operation, *args, **kwargs))

    return copy_documentation(operation, method)


def _bind(
    operation: Callable[Concatenate[StrPath, P], Operation[T]],
) -> Callable[Concatenate["AsyncMount", P], Coroutine[Any, Any, T]]:
    async def method(mount: "AsyncMount", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await mount._client._execute(operation(mount.path, *args, **kwargs))

    return copy_documentation(operation, method, bound_count=1)


class AsyncClient(BaseClient):
    """Client for asyncio. A cancelled operation that changes something has an unknown outcome.

    A cancelled mount, async with block or run leaves no mount without changes, and names any other in kept_path.
    """

    async def close(self) -> None:
        """Close the idle connections to a gateway. Mounts are not affected, and the client stays usable."""
        self._close_idle_connections()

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

    async def watch(
        self,
        workspace: str,
        *,
        after: int | None = None,
        path: StrPath = "",
        workspace_id: str = "",
        generation_id: str = "",
    ) -> AsyncGenerator[_watch.WatchEvent, None]:
        """Like Client.watch, for use with async for."""
        call = _watch.build_call(workspace, after, path, workspace_id, generation_id)
        with contextlib.closing(Stream(self._settings, call)) as stream:
            while message := await self._execute(stream.receive()):
                yield _watch.decode_event(message)

    async def iterate_workspaces(
        self, *, prefix: str = "", labels: Mapping[str, str] | None = None, after: str = "", limit: int = 0
    ) -> AsyncGenerator[Workspace, None]:
        """Like list_workspaces, but hold one page at a time. The client's timeout bounds each page."""
        pager = _listing.WorkspacePager(prefix, labels, after, limit)
        while pager.has_more:
            for workspace in await self._execute(pager.read_page()):
                yield workspace

    mount = _expose_mount(operations.mount)
    create = _expose(operations.create)
    compare_source = _expose(operations.compare_source)
    list_protected_paths = _expose(operations.list_protected_paths)
    fork = _expose(operations.fork)
    list_workspaces = _expose(_listing.list_workspaces)
    update_labels = _expose(_listing.update_labels)
    set_quota = _expose(_listing.set_quota)
    list_quotas = _expose(_listing.list_quotas)
    create_namespace = _expose(_namespaces.create_namespace)
    list_namespaces = _expose(_namespaces.list_namespaces)
    list_deleted_workspaces = _expose(operations.list_deleted_workspaces)
    delete = _expose(operations.delete)
    undelete = _expose(operations.undelete)
    delete_and_purge = _expose(_purge.delete_and_purge)
    purge = _expose(_purge.purge)
    list_usage = _expose(_purge.list_usage)
    set_max_bytes = _expose(_purge.set_max_bytes)
    get_rules = _expose(operations.get_rules)
    set_rules = _expose(operations.set_rules)
    update_rules = _expose(operations.update_rules)
    update_configuration = _expose(operations.update_configuration)
    list_mounts = _expose(operations.list_mounts)
    get_status = _expose(operations.get_status)
    check = _expose(operations.check)
    commit = _expose(operations.commit)
    abort_commit = _expose(operations.abort_commit)
    rebase = _expose(operations.rebase)
    unmount = _expose(operations.unmount)
    read_log = _expose(operations.read_log)
    diff = _expose(operations.diff)
    read_patch = _expose(_files.read_patch)
    list_files = _expose(_files.list_files)
    read_file = _expose(_files.read_file)
    commit_files = _expose(_files.commit_files)
    put = _expose(_files.put)
    create_from_tar = _expose(_files.create_from_tar)
    restore = _expose(operations.restore)
    restore_with_result = _expose(operations.restore_with_result)
    tag = _expose(operations.tag)
    delete_tag = _expose(operations.delete_tag)
    export = _expose(operations.export)
    prefetch = _expose(operations.prefetch)
    locate = _expose(operations.locate)
    collect = _expose(operations.collect)
    verify = _expose(operations.verify)
    get_cluster_status = _expose(operations.get_cluster_status)
    check_stop = _expose(operations.check_stop)
    run = _expose(_rerun.run)
    reserve = _expose(operations.reserve)
    drain = _expose(_maintenance.drain)
    drain_with_checkpoints = _expose(_checkpoints.drain_with_checkpoints)
    checkpoint = _expose(_checkpoints.checkpoint)
    list_checkpoints = _expose(_checkpoints.list_checkpoints)
    delete_checkpoint = _expose(_checkpoints.delete_checkpoint)
    diff_checkpoint = _expose(_proposals.diff_checkpoint)
    read_checkpoint_patch = _expose(_proposals.read_checkpoint_patch)
    merge = _expose(_proposals.merge)
    renew = _expose(operations.renew)
    cancel_drain = _expose(_maintenance.cancel_drain)
    cleanup = _expose(_maintenance.cleanup)
    list_open_mounts = _expose(operations.list_open_mounts)
    list_contended_paths = _expose(operations.list_contended_paths)


class AsyncMount(BaseMount):
    """A private snapshot. An async with block renews its TTL and unmounts it, and never commits or discards changes."""

    def __init__(self, client: AsyncClient, info: MountInfo, *, needs_ttl: bool = True) -> None:
        super().__init__(info, needs_ttl=needs_ttl)
        self._client = client._replace_settings(record_call=self._record_call, mount_id=info.mount_id)

    async def __aenter__(self) -> Self:
        await self._client._execute(self._enter_scope())
        return self

    async def __aexit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        await self._client._execute(self._scope.exit(error))

    checkpoint = _bind(_checkpoints.checkpoint)
    renew = _bind(operations.renew)
    get_status = _bind(operations.get_status)
    check = _bind(operations.check)
    commit = _bind(operations.commit)
    abort_commit = _bind(operations.abort_commit)
    rebase = _bind(operations.rebase)
    unmount = _bind(operations.unmount)
