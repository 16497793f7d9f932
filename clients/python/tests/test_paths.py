import pytest

import snapws


def test_commit_saves_only_the_given_paths(client: snapws.Client, workspace: str) -> None:
    with client.mount(workspace) as mount:
        (mount.path / "memory").write_text("1")
        with (mount.path / "code").open("w"):
            assert mount.commit(paths=["memory"]).changed
        assert [change.path for change in client.get_status(mount.path).changes] == ["code"]
        with pytest.raises(snapws.InvalidArgumentError):
            mount.commit(paths=[])
        mount.commit()


def test_parent_of_a_symbolic_link(client, workspace, tmp_path):
    (tmp_path / "releases/42").mkdir(parents=True)
    (tmp_path / "current").symlink_to("releases/42")
    with client.mount(workspace, tmp_path / "current/../mount") as mount:
        assert mount.path == tmp_path.resolve() / "releases/mount"


def test_mount_on_the_working_directory_is_refused(client, workspace, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(snapws.InvalidArgumentError, match="working directory"):
        client.mount(workspace, ".")
