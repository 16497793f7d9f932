"""A mount that has ended differs from its successor at the same path, and from one whose directory was moved."""

import asyncio
import dataclasses
import threading
from datetime import timedelta

import pytest

import snapws
from snapws import _protocol

SUCCESSOR_TTL = timedelta(hours=2)


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("is_own_unmount", [False, True])
@pytest.mark.parametrize("has_changes", [False, True])
def test_block_exit_ignores_a_successor(socket, client, workspace, is_async, is_own_unmount, has_changes):
    def mount_successor(path):
        if not is_own_unmount:
            client.unmount(path)
        client.mount(workspace, path, ttl=SUCCESSOR_TTL)
        if has_changes:
            (path / "output").touch()

    async def run_async_block():
        async with snapws.AsyncClient(socket).mount(workspace) as mount:
            if is_own_unmount:
                await mount.unmount()
            mount_successor(mount.path)

    if is_async:
        asyncio.run(run_async_block())
    else:
        with client.mount(workspace) as mount:
            if is_own_unmount:
                mount.unmount()
            mount_successor(mount.path)
    assert [info.ttl for info in client.list_mounts()] == [SUCCESSOR_TTL]


@pytest.mark.parametrize("method", ["get_status", "commit", "checkpoint", "rebase", "renew", "unmount"])
def test_mount_method_refuses_a_successor(socket, client, workspace, method):
    mount = client.mount(workspace)
    client.unmount(mount.path)
    (client.mount(workspace, mount.path).path / "output").touch()
    with pytest.raises(snapws.NotFoundError):
        getattr(mount, method)()
    with pytest.raises(snapws.NotFoundError):
        asyncio.run(getattr(snapws.AsyncMount(snapws.AsyncClient(socket), mount.info), method)())


def test_unmount_in_a_block_releases_the_path(client, workspace):
    with client.mount(workspace) as mount:
        mount.unmount()
        client.mount(workspace, mount.path, labels={"run": workspace})
        assert client.cleanup(labels={"run": workspace}).unmounted == [mount.path]


def test_renewal_thread_releases_the_path_of_a_successor(client, workspace):
    mount = client.mount(workspace)
    client.unmount(mount.path)
    client.mount(workspace, mount.path, labels={"run": workspace})
    mount.info = dataclasses.replace(mount.info, ttl=timedelta(seconds=1))  # It only sets the renewal interval.
    earlier_threads = set(threading.enumerate())
    with mount:
        for thread in set(threading.enumerate()) - earlier_threads:
            thread.join(120)
        assert client.cleanup(labels={"run": workspace}).unmounted == [mount.path]


def test_cleanup_lists_a_moved_mount(copy_client, tmp_path):
    mount = copy_client.mount(copy_client.create("notes").workspace, tmp_path / "mount")
    mount.path.rename(tmp_path / "moved")
    result = copy_client.cleanup(older_than=timedelta(0))
    assert [(kept.path, kept.code) for kept in result.kept] == [(mount.path, "not_found")]


def test_cleanup_omits_a_mount_that_was_replaced(client, workspace, monkeypatch):
    mount = client.mount(workspace, labels={"run": workspace})
    run_exchange = _protocol._Exchange.run

    def replace_mount_after_reply(exchange):
        monkeypatch.undo()
        response = yield from run_exchange(exchange)
        mount.unmount()
        client.mount(workspace, mount.path)
        return response

    monkeypatch.setattr(_protocol._Exchange, "run", replace_mount_after_reply)
    result = client.cleanup(labels={"run": workspace})
    assert (result.unmounted, result.kept) == ([], [])


def test_lost_reply_leaves_no_request_on_a_successor(client, workspace, monkeypatch):
    mount = client.mount(workspace)
    (mount.path / "first").write_text("1")
    mount.commit(request_id="first")
    client.unmount(mount.path)
    successor = client.mount(workspace, mount.path)
    (successor.path / "second").write_text("2")
    run_exchange = _protocol._Exchange.run

    def drop_reply(exchange):
        with pytest.raises(snapws.NotFoundError):
            yield from run_exchange(exchange)
        raise exchange._describe_lost_reply("the test dropped the reply")

    with monkeypatch.context() as patch:
        patch.setattr(_protocol._Exchange, "run", drop_reply)
        with pytest.raises(snapws.UnavailableError):
            mount.commit(request_id="first")
    result = successor.commit()
    assert (result.changed, result.replayed) == (True, False)


def test_failed_run_names_no_mount_that_another_caller_discarded(client, workspace):
    paths = []

    def conflict_then_fail(mount):
        if paths:
            client.unmount(paths[0], discard=True)
            client.mount(workspace, paths[0], ttl=SUCCESSOR_TTL)
            raise EOFError
        paths.append(mount.path)
        (mount.path / "output").write_text("ours")
        client.run(workspace, lambda other: (other.path / "output").write_text("theirs"))

    with pytest.raises(EOFError) as failure:
        client.run(workspace, conflict_then_fail, retries=1)
    assert not hasattr(failure.value, "kept_path")
    assert [info.ttl for info in client.list_mounts()] == [SUCCESSOR_TTL]
