"""An executor refuses a request with an unknown field, so the client may send a new one only for a new option."""

import io
from pathlib import Path

import snapws


def test_every_request_without_new_options_is_accepted(previous_client: snapws.Client, tmp_path: Path) -> None:
    client, name = previous_client, "notes"
    client.create(name)
    with client.mount(name, tmp_path / "mount") as mount:
        (mount.path / "first").write_text("1")
        assert len(mount.get_status().changes) == 1
        client.delete_checkpoint(mount.checkpoint().checkpoint)
        assert mount.commit(paths=["first"]).generation == 2
        (mount.path / "second").write_text("2")
        assert mount.commit(request_id="commit", merge="text", require_unchanged=["first"]).generation == 3
        assert client.put(name, "third", b"3", base_generation=3).generation == 4
        mount.rebase()
        mount.renew()
        assert client.list_open_mounts()
    for is_repeat in (False, True):
        result = client.run(name, lambda mount: (mount.path / "fourth").write_text("4"), commit={"request_id": "run"})
        assert (result.generation, result.replayed) == (5, is_repeat)

    assert next(client.watch(name, after=4)).generation == 5
    assert len(client.list_files(name).entries) == 4
    assert client.read_file(name, "first", io.BytesIO()).size == 1
    assert len(client.read_log(name)) == 5
    assert len(client.diff(name, 1, 5)) == 4
    client.read_patch(name, 1, 5, io.BytesIO())
    archive = io.BytesIO()
    client.export(name, archive)
    client.create_from_tar("copy", io.BytesIO(archive.getvalue()))
    (tmp_path / "empty").mkdir()
    client.compare_source(name, tmp_path / "empty")

    assert client.restore(name, 2) == 6
    client.tag(name, "stable")
    client.delete_tag(name, "stable")
    client.set_rules(name, client.get_rules(name))
    client.update_rules(name, exclude=["*.tmp"])
    client.set_max_bytes(name, 1 << 20)
    client.fork(name, "fork")
    client.delete("fork")
    assert len(client.list_deleted_workspaces()) == 1
    client.undelete("fork")
    client.delete_and_purge("copy")
    assert len(client.list_workspaces()) == 2

    client.reserve(name, ["first"]).release()
    client.prefetch(name)
    client.locate(name)
    client.list_checkpoints(name)
    client.list_contended_paths()
    client.list_protected_paths()
    client.list_usage()
    client.get_cluster_status()
    client.collect()
    assert client.verify() == []
    client.cleanup()
    client.drain_with_checkpoints()
    client.cancel_drain()
