import asyncio
import contextlib
import os
import random
import time
from collections.abc import Awaitable, Callable
from datetime import timedelta
from pathlib import Path

import pytest

import snapws


def wait_until(is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def test_checkpoint_resumes_and_is_managed(client: snapws.Client, workspace: str) -> None:
    original = client.mount(workspace, labels={"run": "1"})
    (original.path / "plan").write_text("unfinished")
    made = original.checkpoint(ttl=timedelta(hours=2))
    assert (made.expires_time - made.created_time).total_seconds() == pytest.approx(7200)
    try:
        drained = client.drain_with_checkpoints(ttl=60)
    finally:
        client.cancel_drain()
    assert [(item.path, item.labels) for item in drained.checkpoints] == [(original.path, {"run": "1"})]
    assert client.delete_checkpoint(drained.checkpoints[0].checkpoint).workspace == workspace
    assert [item.checkpoint for item in client.list_checkpoints(workspace)] == [made.checkpoint]
    with client.mount(workspace, checkpoint=made.checkpoint) as resumed:
        assert (resumed.path / "plan").read_text() == "unfinished"
        assert resumed.commit().generation == 2
    with pytest.raises(snapws.SupersededError):
        original.commit(merge="union")
    with pytest.raises(snapws.ConflictError):
        original.commit(merge="union", accept_superseded=True)
    assert client.cleanup(labels={"run": "1"}, discard=True).unmounted == [original.path]


def test_only_scoped_mounts_get_a_ttl_and_kept_ones_lose_it(client: snapws.Client, workspace: str) -> None:
    def list_ttls() -> list[timedelta | None]:
        return [info.ttl for info in client.list_mounts()]

    def fail(info: snapws.MountInfo) -> None:
        assert info.ttl == timedelta(hours=1)
        (info.path / "work").touch()
        raise ZeroDivisionError

    async def use_async_scope() -> None:
        async with snapws.AsyncClient(str(client._settings.server)).mount(workspace):
            assert list_ttls() == [timedelta(hours=1)]

    asyncio.run(use_async_scope())
    with client.mount(workspace, ttl=0):
        assert list_ttls() == [None]
    with pytest.raises(ZeroDivisionError):
        client.run(workspace, fail, discard_on_failure=True)
    mount = client.mount(workspace)
    assert list_ttls() == [None]
    with contextlib.suppress(snapws.UncommittedChangesError), mount:
        assert list_ttls() == [timedelta(hours=1)]
        assert [kept.code for kept in client.cleanup(older_than=timedelta(0)).kept] == ["busy"]
        (mount.path / "work").touch()
    with pytest.raises(ZeroDivisionError):
        client.run(workspace, fail)
    assert list_ttls() == [None, None]


def test_with_block_renews_its_ttl(client: snapws.Client, workspace: str) -> None:
    mount = client.mount(workspace)
    descriptor = os.open(mount.path, os.O_RDONLY)  # It keeps the mount in place however late a renewal is.
    with contextlib.suppress(snapws.BusyError):
        mount.info = mount.renew(ttl=0.2)
        wait_until(lambda: client.list_mounts()[0].problem)
        with mount:
            wait_until(lambda: not client.list_mounts()[0].problem)
    os.close(descriptor)
    assert client.list_mounts()[0].ttl is None


def test_fork_ttl_and_prefix(client: snapws.Client, workspace: str) -> None:
    client.fork(workspace, f"{workspace}-attempt", ttl=3600)
    [fork] = client.list_workspaces(prefix=f"{workspace}-")
    assert fork.expires_time is not None


@pytest.mark.parametrize("is_repeated", [False, True], ids=["once", "at every wait, as anyio does"])
def test_cancellation_leaves_no_mount_without_changes(
    socket: str, client: snapws.Client, workspace: str, is_repeated: bool
) -> None:
    async_client, generator = snapws.AsyncClient(socket), random.Random(1)

    async def cancel_after(seconds: float, call: Callable[[], Awaitable[object]]) -> BaseException | None:
        async def record_cancellation() -> BaseException | None:
            try:
                await call()
            except asyncio.CancelledError as error:
                return error
            return None

        task = asyncio.create_task(record_cancellation())
        await asyncio.sleep(0)
        await asyncio.wait([task], timeout=seconds)
        while task.cancel() and is_repeated:  # noqa: ASYNC110
            await asyncio.sleep(0)
        return await task

    async def use_scope() -> None:
        async with async_client.mount(workspace):
            await asyncio.sleep(0.001)

    async def use_awaited_scope() -> None:
        async with await async_client.mount(workspace):
            pass

    async def write_and_wait(info: snapws.MountInfo) -> None:
        (info.path / "work").touch()
        asyncio.current_task().cancel()
        await asyncio.sleep(120)

    async def cancel_calls() -> None:
        unconfirmed: set[Path | None] = set()
        for call in [use_scope, use_awaited_scope, lambda: async_client.run(workspace, lambda _: None)] * 20:
            unconfirmed.add(getattr(await cancel_after(generator.uniform(0, 0.008), call), "kept_path", None))
        assert {info.path for info in client.list_mounts()} <= unconfirmed
        error = await cancel_after(120, lambda: async_client.run(workspace, write_and_wait))
        assert (vars(error)["kept_path"] / "work").exists()

    asyncio.run(cancel_calls())


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_release_ends_a_reservation_that_a_forked_process_shares(client: snapws.Client, workspace: str) -> None:
    reservation = client.reserve(workspace, ["a"])
    reader, writer = os.pipe()
    if (process_id := os.fork()) == 0:
        os.close(writer)
        os.read(reader, 1)
        os._exit(0)
    try:
        shared = reservation._connection.dup()
        reservation.release()
        with shared, pytest.raises(BrokenPipeError):
            shared.send(b"still connected")
        client.reserve(workspace, ["a"]).release()
    finally:
        os.close(writer)
        os.close(reader)
        os.waitpid(process_id, 0)


def test_live_block_keeps_its_mount(client: snapws.Client, workspace: str) -> None:
    with client.mount(workspace, ttl=0, labels={"run": workspace}, on_expiry="discard") as mount:
        assert [kept.path for kept in client.cleanup(labels={"run": workspace}).kept] == [mount.path]
        mount.renew(ttl=0.001)
        abandoned = client.mount(workspace, ttl=1)
        wait_until(lambda: abandoned.path not in [info.path for info in client.list_mounts()])
        assert [info.path for info in client.list_mounts()] == [mount.path]
        mount.renew(ttl=0)


def test_read_only_run_of_a_checkpoint_keeps_no_mount(client: snapws.Client, workspace: str) -> None:
    original = client.mount(workspace)
    (original.path / "plan").write_text("unfinished")
    checkpoint = original.checkpoint().checkpoint
    assert client.run(workspace, lambda _: None, mount={"read_only": True, "checkpoint": checkpoint}).kept_path is None
