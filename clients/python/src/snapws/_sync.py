"""The blocking client."""

import inspect
import select
from collections.abc import Callable
from typing import Any, Concatenate, ParamSpec, Self, TypeVar, cast

from . import _operations as operations
from . import _rerun
from ._base import MAX_WAIT_SECONDS, BaseClient, BaseMount, copy_documentation
from ._protocol import Operation, StrPath, Wait, Work, execute
from .results import MountInfo

P = ParamSpec("P")
T = TypeVar("T")


def _perform_step(step: Wait | Work) -> object:
    if isinstance(step, Work):
        if inspect.iscoroutine(result := step.function()):
            result.close()
            raise TypeError("work is a coroutine function, which needs AsyncClient")
        return result
    poller = select.poll()
    if step.connection:
        poller.register(step.connection, select.POLLOUT if step.is_writing else select.POLLIN)
    return bool(poller.poll(min(max(step.seconds, 0), MAX_WAIT_SECONDS) * 1000))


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
    """A client of one executor, safe for use by several threads and after a fork.

    socket defaults to that of the command line. timeout bounds each operation in seconds, retries included.
    """

    def close(self) -> None:
        """Do nothing: no connection outlives its call. Mounts are not affected."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _execute(self, operation: Operation[T]) -> T:
        steps = execute(self._settings, operation)
        resume: Callable[[Any], Wait | Work] = steps.send
        outcome: object = None
        while True:
            try:
                step = resume(outcome)
            except StopIteration as end:
                return cast(T, end.value)
            try:
                resume, outcome = steps.send, _perform_step(step)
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
