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
