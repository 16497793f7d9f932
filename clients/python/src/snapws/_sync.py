"""The blocking client."""

import contextlib
from collections.abc import Callable, Generator, Mapping
from typing import Concatenate, ParamSpec, Self, TypeVar

from . import _checkpoints, _files, _listing, _maintenance, _namespaces, _proposals, _purge, _rerun, _watch
from . import _operations as operations
from ._base import BaseClient, BaseMount, copy_documentation
from ._blocking import run_blocking
from ._interrupts import MountTracker
from ._protocol import Operation, Stream, StrPath
from .errors import SnapwsError
from .results import MountInfo, Workspace

P = ParamSpec("P")
T = TypeVar("T")


def _expose(operation: Callable[P, Operation[T]]) -> Callable[Concatenate["Client", P], T]:
    def method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return client._execute(operation(*args, **kwargs))

    return copy_documentation(operation, method)


def _expose_run(operation: Callable[P, Operation[T]]) -> Callable[Concatenate["Client", P], T]:
    def method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return client._execute_tracked(operation(*args, **kwargs), MountTracker(removes_ttl=True))

    return copy_documentation(operation, method)


def _expose_mount(operation: Callable[P, Operation[MountInfo]]) -> Callable[Concatenate["Client", P], "Mount"]:
    def method(client: "Client", /, *args: P.args, **kwargs: P.kwargs) -> "Mount":
        def create_mount() -> Operation[Mount]:
            return Mount(client, (yield from operation(*args, **kwargs)), needs_ttl=kwargs.get("ttl") is None)

        return client._execute_tracked(create_mount(), MountTracker(removes_ttl=False))

    return copy_documentation(operation, method)


def _bind(operation: Callable[Concatenate[StrPath, P], Operation[T]]) -> Callable[Concatenate["Mount", P], T]:
    def method(mount: "Mount", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return mount._client._execute(operation(mount.path, *args, **kwargs))

    return copy_documentation(operation, method, bound_count=1)


class Client(BaseClient):
    """A client of one executor, safe for use by several threads and after a fork.

    socket, or the endpoint of a gateway, defaults to that of the command line, and so do token and ca_file.
    timeout bounds each operation, retries included.
    """

    def close(self) -> None:
        """Close the idle connections to a gateway. Mounts are not affected, and the client stays usable."""
        self._close_idle_connections()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _execute(self, operation: Operation[T]) -> T:
        return run_blocking(self._settings, operation)

    def _execute_tracked(self, operation: Operation[T], tracker: MountTracker) -> T:
        client = self._replace_settings(record_call=tracker.record_call)
        try:
            return client._execute(operation)
        except SnapwsError:
            raise
        except BaseException as error:
            operation.close()
            client._execute(tracker.clean_up(error))
            raise

    def watch(
        self,
        workspace: str,
        *,
        after: int | None = None,
        path: StrPath = "",
        workspace_id: str = "",
        generation_id: str = "",
    ) -> Generator[_watch.WatchEvent, None, None]:
        """Yield each generation after the given one (by default the newest at the first iteration), once and in order.

        path omits other paths, and generations without a match. The client's timeout bounds the whole iteration.
        workspace_id and generation_id are those of the result that gave after, as in put.
        An after above 0 needs the latter.
        """
        call = _watch.build_call(workspace, after, path, workspace_id, generation_id)
        with contextlib.closing(Stream(self._settings, call)) as stream:
            while message := self._execute(stream.receive()):
                yield _watch.decode_event(message)

    def iterate_workspaces(
        self, *, prefix: str = "", labels: Mapping[str, str] | None = None, after: str = "", limit: int = 0
    ) -> Generator[Workspace, None, None]:
        """Like list_workspaces, but hold one page at a time. The client's timeout bounds each page."""
        pager = _listing.WorkspacePager(prefix, labels, after, limit)
        while pager.has_more:
            yield from self._execute(pager.read_page())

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
    run = _expose_run(_rerun.run)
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


class Mount(BaseMount):
    """A private snapshot. A with block renews its TTL and unmounts it, and never commits or discards changes."""

    def __init__(self, client: Client, info: MountInfo, *, needs_ttl: bool = True) -> None:
        super().__init__(info, needs_ttl=needs_ttl)
        self._client = client._replace_settings(record_call=self._record_call, mount_id=info.mount_id)

    def __enter__(self) -> Self:
        try:
            self._client._execute(self._enter_scope())
        except BaseException as error:
            self._client._execute(self._scope.complete_exit(error))
            raise
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        try:
            self._client._execute(self._scope.exit(error))
        except BaseException as exit_error:
            self._client._execute(self._scope.complete_exit(exit_error))
            raise

    checkpoint = _bind(_checkpoints.checkpoint)
    renew = _bind(operations.renew)
    get_status = _bind(operations.get_status)
    check = _bind(operations.check)
    commit = _bind(operations.commit)
    abort_commit = _bind(operations.abort_commit)
    rebase = _bind(operations.rebase)
    unmount = _bind(operations.unmount)
