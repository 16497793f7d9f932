import io
import tarfile
from pathlib import Path

import pytest

import snapws


def test_proposal_is_reviewed_and_merged(client: snapws.Client, workspace: str) -> None:
    first, second = (
        client.run(workspace, lambda mount, text=text: (mount.path / "plan").write_text(text), propose=True).checkpoint
        for text in ("first\n", "second\n")
    )
    assert client.list_mounts() == []
    assert [item.proposal for item in client.list_checkpoints(workspace)] == [True, True]
    assert client.diff_checkpoint(workspace, first) == [snapws.Change("plan", "added")]
    assert [entry.path for entry in client.list_files(workspace, checkpoint=first).entries] == ["plan"]
    content, patch, archive = io.BytesIO(), io.BytesIO(), io.BytesIO()
    client.read_file(workspace, "plan", content, checkpoint=first)
    client.read_checkpoint_patch(workspace, first, patch)
    client.export(workspace, archive, checkpoint=first)
    assert content.getvalue() == b"first\n"
    assert b"+first\n" in patch.getvalue()
    with tarfile.open(fileobj=io.BytesIO(archive.getvalue())) as members:
        assert members.getnames() == ["plan"]

    assert client.merge(workspace, checkpoint=first, dry_run=True).generation == 1
    assert client.merge(workspace, checkpoint=first, message="Reviewed").generation == 2
    with pytest.raises(snapws.ConflictError):
        client.merge(workspace, checkpoint=second)
    assert [item.checkpoint for item in client.list_checkpoints(workspace)] == [second]


def test_run_that_proposes_cannot_commit(client: snapws.Client, workspace: str, tmp_path: Path) -> None:
    socket = tmp_path / "socket"

    def commit_directly(mount: snapws.MountInfo) -> None:
        (mount.path / "plan").write_text("unreviewed")
        with snapws.Client(socket) as inner, pytest.raises(snapws.PermissionDeniedError):
            inner.commit(mount.path)

    assert client.run(workspace, commit_directly, propose=True, mount={"mount_socket": socket}).checkpoint


def test_run_that_proposes_takes_no_message(client: snapws.Client, workspace: str) -> None:
    with pytest.raises(snapws.InvalidArgumentError, match="pass those to merge"):
        client.run(workspace, lambda _: None, propose=True, commit={"message": "lost"})


def test_fork_is_merged(client: snapws.Client, workspace: str) -> None:
    fork = client.fork(workspace, f"{workspace}-fork").workspace
    assert [(item.source, item.source_generation) for item in client.list_workspaces(prefix=fork)] == [(workspace, 1)]
    assert client.read_log(fork)[0].source == workspace
    client.run(fork, lambda mount: (mount.path / "plan").write_text("forked"))
    assert [client.merge(workspace, fork=fork).changed for _ in range(2)] == [True, False]
