import pytest

import snapws


def test_repeated_run_does_not_call_work(client: snapws.Client, workspace: str) -> None:
    def write_file(mount: snapws.MountInfo) -> None:
        (mount.path / "a").write_text("1")

    def lose_race(mount: snapws.MountInfo) -> None:
        (mount.path / "b").write_text("1")
        assert not client.run(workspace, write_file, commit={"request_id": "once"}).replayed

    for work, executions in [(lose_race, 1), (write_file, 0)]:
        result = client.run(workspace, work, commit={"request_id": "once"})
        assert (result.replayed, result.generation, result.executions) == (True, 2, executions)
        assert client.list_mounts() == []


def test_repeats_are_marked(client: snapws.Client, workspace: str) -> None:
    for is_repeat in (False, True):
        assert client.fork(workspace, f"{workspace}-fork", request_id="k").replayed == is_repeat
        assert client.restore_with_result(workspace, 1, request_id="k") == snapws.RestoreResult(2, is_repeat)
        assert client.mount(workspace, request_id="k").info.replayed == is_repeat


def test_undelete_by_id(client: snapws.Client, workspace: str) -> None:
    client.restore(workspace, 1)
    client.delete(workspace)
    client.create(workspace)
    client.delete(workspace)
    first, second = [deleted for deleted in client.list_deleted_workspaces() if deleted.name == workspace]
    assert client.list_deleted_workspaces(prefix=workspace) == [first, second]
    assert client.list_deleted_workspaces(prefix=workspace + "/absent") == []
    assert (first.generation, second.generation) == (2, 1)
    client.undelete(workspace, workspace_id=first.workspace_id, new_name=f"{workspace}-first")
    assert snapws.Workspace(f"{workspace}-first", 2) in client.list_workspaces()
    with pytest.raises(snapws.InvalidArgumentError):
        client.undelete(workspace, workspace_id="xyz")


def test_commit_after_a_fork_goes_to_the_workspace(client: snapws.Client, workspace: str) -> None:
    mount = client.mount(workspace)
    (mount.path / "a").write_text("1")
    assert client.commit(mount.path, to_fork=f"{workspace}-fork").workspace == f"{workspace}-fork"
    assert client.commit(mount.path).workspace == workspace


def test_replayed_step_is_saved_only_on_request(client: snapws.Client, workspace: str) -> None:
    def append_step(mount: snapws.MountInfo) -> None:
        with (mount.path / "ledger").open("a") as ledger:
            ledger.write("charge\n")
        client.commit(mount.path, request_id="step-1")
        (mount.path / "result").write_text(mount.mount_id)

    client.run(workspace, append_step)
    result = client.run(workspace, append_step)
    assert (result.changed, result.kept_path, [skipped.path for skipped in result.skipped]) == (True, None, ["ledger"])
    with client.mount(workspace) as mount:
        assert (mount.path / "ledger").read_text() == "charge\n"
        append_step(mount.info)
        with pytest.raises(snapws.AlreadyExistsError):
            mount.commit(request_id="step-2")
        assert mount.commit(replayed_changes="save").skipped == []


def test_kept_mount_has_the_preconditions_of_its_run(client: snapws.Client, workspace: str) -> None:
    paths = []

    def fail_after_a_change(mount: snapws.MountInfo) -> None:
        paths.append(mount.path)
        (mount.path / "output").write_text("1")
        client.run(workspace, lambda other: (other.path / "input").write_text("2"))
        raise KeyError

    with pytest.raises(KeyError):
        client.run(workspace, fail_after_a_change, commit={"require_unchanged": ["input"]})
    with pytest.raises(snapws.ConflictError, match="input"):
        client.commit(paths[0])
    client.unmount(paths[0], discard=True)


def test_repeated_run_with_another_precondition_is_refused(client: snapws.Client, workspace: str) -> None:
    def write_file(mount: snapws.MountInfo) -> None:
        (mount.path / "a").write_text("1")

    for is_repeat in (False, True):
        result = client.run(workspace, write_file, commit={"request_id": "job", "require_unchanged": ["input"]})
        assert result.replayed == is_repeat
    with pytest.raises(snapws.InvalidArgumentError, match="precondition"):
        client.run(workspace, write_file, commit={"request_id": "job", "require_unchanged": ["other"]})
