import asyncio
import concurrent.futures
from datetime import timedelta

import pytest

import snapws


def increment_counter(mount):
    counter = mount.path / "counter"
    counter.write_text(str(int(counter.read_text()) + 1) if counter.exists() else "1")


def read_counter(client, workspace):
    with client.mount(workspace, read_only=True) as mount:
        return int((mount.path / "counter").read_text())


def test_competing_threads_take_turns(client, workspace):
    def run(index):
        return client.run(workspace, increment_counter, retries=20, commit={"request_id": f"run-{index}"})

    with concurrent.futures.ThreadPoolExecutor(20) as pool:
        results = list(pool.map(run, range(20)))
    assert sorted(result.generation for result in results) == list(range(2, 22))
    assert all(result.attempts == result.executions and result.kept_path is None for result in results)
    assert (client.list_mounts(), read_counter(client, workspace)) == ([], 20)


def check_competing_tasks(socket, client, workspace):
    async def main():
        all_mounted = asyncio.Barrier(20)

        async def work(mount):
            increment_counter(mount)
            if mount.generation == 1:
                await all_mounted.wait()

        async with snapws.AsyncClient(socket, timeout=120) as async_client:
            return await asyncio.gather(*(async_client.run(workspace, work, retries=1) for _ in range(20)))

    assert sorted(result.executions for result in asyncio.run(main())) == [1] + [2] * 19
    assert (client.list_mounts(), read_counter(client, workspace)) == ([], 20)


def test_competing_tasks_take_turns(socket, client, workspace):
    check_competing_tasks(socket, client, workspace)


def test_leader_counts_the_conflicts_of_competing_tasks(single_node_socket):
    client = snapws.Client(single_node_socket, timeout=120)
    assert len(client.get_cluster_status().nodes) == 1
    workspace = client.create("contended").workspace
    check_competing_tasks(single_node_socket, client, workspace)
    [contended] = [path for path in client.list_contended_paths() if path.workspace == workspace]
    assert (contended.path, contended.conflict_count) == ("counter", 19)


def test_no_rerun_repeats_a_commit_of_its_work(client, workspace):
    def work(mount):
        increment_counter(mount)
        client.commit(mount.path)
        (mount.path / "state").write_text("own")
        client.run(workspace, lambda other: (other.path / "state").write_text(other.mount_id))

    with pytest.raises(snapws.ConflictError, match="committed generation 2 without a request ID") as failure:
        client.run(workspace, work, retries=1)
    assert (failure.value.kept_path / "state").read_text() == "own"
    assert read_counter(client, workspace) == 1


def test_failed_work_keeps_the_excluded_output_that_the_run_must_save(client, workspace):
    def work(mount):
        (mount.path / "dist").mkdir()
        (mount.path / "dist/model").write_text("only copy")
        (mount.path / "dist/scratch").write_text("omitted")
        raise ValueError("injected failure")

    client.update_configuration(workspace, exclude=["dist"])
    with pytest.raises(ValueError, match="injected failure") as failure:
        client.run(workspace, work, commit={"save": ["dist"], "omit": ["dist/scratch"]})
    client.commit(failure.value.kept_path)
    assert [entry.path for entry in client.list_files(workspace, "dist").entries] == ["dist/model"]


def test_last_conflict_keeps_only_the_newest_work(client, workspace):
    def work(mount):
        with client.mount(workspace) as other:
            (other.path / f"file-{mount.generation}").write_text("theirs")
            other.commit()
        (mount.path / f"file-{mount.generation}").write_text("ours")

    with pytest.raises(snapws.ConflictError) as refusal:
        client.run(workspace, work, retries=1)
    assert [mount.path for mount in client.list_mounts()] == [refusal.value.kept_path]
    assert (refusal.value.kept_path / "file-2").read_text() == "ours"


def test_failed_work_is_kept_only_if_it_changed_something(client, workspace):
    def fail(mount, name):
        if name:
            (mount.path / name).touch()
        raise snapws.ConflictError("not the refusal of the run's commit")

    with pytest.raises(snapws.ConflictError) as failure:
        client.run(workspace, lambda mount: fail(mount, ""), retries=3)
    assert (failure.value.kept_path, client.list_mounts()) == (None, [])
    with pytest.raises(snapws.ConflictError) as failure:
        client.run(workspace, lambda mount: fail(mount, "file"), retries=3)
    assert client.commit(failure.value.kept_path).generation == 2


def test_cancelled_run_keeps_its_work(socket, client, workspace):
    async def work(mount):
        increment_counter(mount)
        asyncio.current_task().cancel()
        await asyncio.Event().wait()

    async def main():
        with pytest.raises(asyncio.CancelledError) as cancellation:
            await snapws.AsyncClient(socket).run(workspace, work)
        return cancellation.value.__notes__

    [note] = asyncio.run(main())
    [mount] = client.list_mounts()
    assert str(mount.path) in note
    assert client.get_status(mount.path).changes == [snapws.Change("counter", "added")]


def test_read_only_run_and_bad_arguments(client, workspace, tmp_path):
    result = client.run(workspace, lambda _: None, mount={"read_only": True}, scratch_directory=tmp_path)
    assert result == snapws.RunResult(1, 1, False, 0, 1, [], None)
    assert list(tmp_path.iterdir()) == []
    with pytest.raises(snapws.InvalidArgumentError):
        client.run(workspace, increment_counter, retries=1, mount={"generation": 1})
    with pytest.raises(TypeError, match="AsyncClient"):
        client.run(workspace, asyncio.sleep)
    assert client.list_mounts() == []


def test_reservation_excludes_others_until_released(client, workspace):
    with client.reserve(workspace, ["file"]), pytest.raises(snapws.UnavailableError):
        client.with_timeout(0.3).reserve(workspace, ["file"])
    client.reserve(workspace, ["file"]).release()
    with pytest.raises(snapws.NotFoundError):
        client.reserve("absent", ["file"])


def test_drain_and_cleanup(socket, client, workspace):
    clean, changed = client.mount(workspace, labels={"run": "clean"}), client.mount(workspace)
    increment_counter(changed)
    [listed] = [mount for mount in client.list_open_mounts() if mount.labels == {"run": "clean"}]
    assert (listed.mount_id, listed.executor, listed.workspace) == (clean.info.mount_id, "executor-0", workspace)
    try:
        assert client.drain() == 2
        with pytest.raises(snapws.UnavailableError):
            client.mount(workspace)
        with pytest.raises(snapws.BusyError):
            client.with_timeout(1).drain(wait=True)
        assert client.cleanup() == snapws.CleanupResult([], [])
        result = client.cleanup(older_than=timedelta(0))
        assert result.unmounted == [clean.path]
        assert [(kept.path, kept.code) for kept in result.kept] == [(changed.path, "uncommitted_changes")]

        async def unmount_while_waiting():
            async_client = snapws.AsyncClient(socket)
            return await asyncio.gather(async_client.drain(wait=True), async_client.unmount(changed, discard=True))

        assert asyncio.run(unmount_while_waiting()) == [0, None]
    finally:
        client.cancel_drain()
    client.mount(workspace).unmount()


def test_mounts_default_to_the_run_root(client, workspace, tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    root, parents = tmp_path / f"snapws-runs-uid{tmp_path.stat().st_uid}", []
    client.run(workspace, lambda mount: parents.append(mount.path.parent))
    with client.mount(workspace) as mount:
        parents.append(mount.path.parent)
    assert parents == [root, root]
    root.chmod(0o777)
    with pytest.raises(snapws.InvalidArgumentError, match="no other user may write"):
        client.run(workspace, lambda _: None)
