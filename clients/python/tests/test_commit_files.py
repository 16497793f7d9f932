import io

import pytest

import snapws


def test_failed_commit_rewinds_every_file(client: snapws.Client, workspace: str) -> None:
    base = client.list_files(workspace)
    options = {"base_generation": base.generation, "generation_id": base.generation_id}
    client.commit_files(workspace, [snapws.Write("a", b"other"), snapws.Write("d/tool", b"", mode=0o755)], **options)
    first, second = io.BytesIO(b"first"), io.BytesIO(b"second")
    with pytest.raises(snapws.ConflictError):
        client.commit_files(workspace, [snapws.Write("b", first), snapws.Write("a", second)], **options)
    assert (first.read(), second.read()) == (b"first", b"second")
    entries = client.list_files(workspace, recursive=True).entries
    assert [(entry.path, entry.mode) for entry in entries] == [("a", 0o644), ("d", 0o755), ("d/tool", 0o755)]


@pytest.mark.parametrize("change", ["path", snapws.Write("path", "text"), snapws.Write("path", None)])
def test_change_of_another_type_is_refused(client: snapws.Client, workspace: str, change: snapws.Write) -> None:
    base = client.list_files(workspace)
    with pytest.raises(snapws.InvalidArgumentError, match="expected"):
        client.commit_files(workspace, [change], base_generation=base.generation, generation_id=base.generation_id)
