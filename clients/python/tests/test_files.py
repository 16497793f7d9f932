import asyncio
import functools
import io
import random
import subprocess

import pytest
from generations import get_base, get_generation_id

import snapws


def test_files_without_a_mount(client: snapws.Client, workspace: str) -> None:
    content = random.Random(1).randbytes(700_000)
    assert client.put(workspace, "d/\udcff", io.BytesIO(content), **get_base(client, workspace, 1)).generation == 2
    assert client.put(workspace, "text", b"a\n", **get_base(client, workspace, 1), message="add").changed
    with pytest.raises(snapws.ConflictError) as refusal:
        client.put(workspace, "text", b"", **get_base(client, workspace, 2))
    assert [(conflict.path, conflict.generation) for conflict in refusal.value.conflicts] == [("text", 3)]
    for path, bad_content in [("../x", content), ("x", None)]:
        with pytest.raises(snapws.InvalidArgumentError):
            client.put(workspace, path, bad_content, **get_base(client, workspace, 3))

    listing = client.list_files(workspace, recursive=True)
    assert [(entry.path, entry.type, entry.size, entry.mode) for entry in listing.entries] == [
        ("d", "directory", 0, 0o755),
        ("d/\udcff", "file", len(content), 0o644),
        ("text", "file", 2, 0o644),
    ]
    output = io.BytesIO()
    assert client.read_file(workspace, "d/\udcff", output, offset=5) == snapws.ReadResult(3, 699_995, 700_000)
    assert output.getvalue() == content[5:]
    assert client.put(workspace, "text", **get_base(client, workspace, 3), delete=True).generation == 4
    patch = io.BytesIO()
    client.read_patch(workspace, 3, 4, patch)
    assert patch.getvalue().endswith(b"+++ /dev/null\n@@ -1,1 +0,0 @@\n-a\n")


def test_create_from_exported_archive(client: snapws.Client, socket: str, workspace: str) -> None:
    client.put(workspace, "file", random.Random(2).randbytes(1_000_000), **get_base(client, workspace, 1))
    archive = io.BytesIO()
    client.export(workspace, archive)
    copy = f"{workspace}-copy"
    for is_repeat in [False, True]:
        archive.seek(0)
        result = asyncio.run(snapws.AsyncClient(socket).create_from_tar(copy, archive, request_id="key"))
        assert result.replayed == is_repeat
    assert client.list_files(copy).entries == client.list_files(workspace).entries


def test_failed_put_rewinds_its_file(client: snapws.Client, workspace: str) -> None:
    file = io.BytesIO(b"header content")
    file.seek(7)
    client.put(workspace, "file", b"other", **get_base(client, workspace, 1))
    with pytest.raises(snapws.ConflictError):
        client.put(workspace, "file", file, **get_base(client, workspace, 1))
    assert file.read() == b"content"


class UnseekableFile(io.BytesIO):
    def seekable(self):
        return False


def test_repeat_of_a_put_refuses_a_consumed_file(client: snapws.Client, workspace: str, tmp_path) -> None:
    file = UnseekableFile(b"content")
    client.put(workspace, "file", b"other", **get_base(client, workspace, 1))
    with pytest.raises(snapws.UnavailableError):
        snapws.Client(tmp_path / "absent").put(workspace, "file", file, **get_base(client, workspace, 1))
    with pytest.raises(snapws.ConflictError):
        client.put(workspace, "file", file, **get_base(client, workspace, 1))
    with pytest.raises(snapws.InvalidArgumentError, match="a failed call has read from this UnseekableFile"):
        client.put(workspace, "file", file, **get_base(client, workspace, 2))
    assert client.list_files(workspace).generation == 2


class Wrapper:
    """Reads two bytes of source at a time, and raises in place of the read after read_count."""

    def __init__(self, source, read_count=-1):
        self.source, self.read_count = source, read_count

    def read(self, _):
        if self.read_count == 0:
            raise KeyboardInterrupt
        self.read_count -= 1
        return self.source.read(2)


def test_repeat_of_a_put_with_a_new_wrapper_is_rejected(client: snapws.Client, workspace: str) -> None:
    def put(source, generation, read_count=-1):
        return client.put(workspace, "file", Wrapper(source, read_count), **get_base(client, workspace, generation))

    put(io.BytesIO(b"other"), 1)
    source = io.BytesIO(b"content")
    with pytest.raises(snapws.ConflictError):
        put(source, 1)
    for _ in range(2):
        with pytest.raises(snapws.InvalidArgumentError, match="is empty"):
            put(source, 2)
    assert put(io.BytesIO(b"resolved"), 2).generation == 3

    source = io.BytesIO(b"content")
    with pytest.raises(KeyboardInterrupt):
        put(source, 3, read_count=1)
    with pytest.raises(snapws.UnavailableError, match="may be the remainder"):
        put(source, 3)
    with pytest.raises(snapws.InvalidArgumentError, match="is empty"):
        put(source, 3)
    with pytest.raises(KeyboardInterrupt):
        put(io.BytesIO(b"content"), 3, read_count=1)
    assert put(io.BytesIO(b"content"), 3).generation == 4
    assert put(io.BytesIO(), 4).generation == 5


def test_workspace_id_refuses_a_recreated_workspace(client: snapws.Client, socket: str, workspace: str) -> None:
    workspace_id = client.list_files(workspace).workspace_id
    assert client.put(workspace, "file", b"first", **get_base(client, workspace, 1), workspace_id=workspace_id).changed
    assert client.read_file(workspace, "file", io.BytesIO()).workspace_id == workspace_id
    assert (
        next(
            client.watch(
                workspace, after=1, generation_id=get_generation_id(client, workspace, 1), workspace_id=workspace_id
            )
        ).workspace_id
        == workspace_id
    )
    client.delete(workspace)
    client.create(workspace)

    async def get_first_event() -> snapws.WatchEvent:
        return await anext(snapws.AsyncClient(socket).watch(workspace, after=0, workspace_id=workspace_id))

    with pytest.raises(snapws.NotFoundError):
        client.put(workspace, "file", b"edited", **get_base(client, workspace, 1), workspace_id=workspace_id)
    with pytest.raises(snapws.NotFoundError):
        next(client.watch(workspace, after=0, workspace_id=workspace_id))
    with pytest.raises(snapws.NotFoundError):
        asyncio.run(get_first_event())


def test_generation_id_refuses_another_generation(client: snapws.Client, socket: str, workspace: str) -> None:
    base_id = client.list_files(workspace).generation_id
    generation_id = client.put(workspace, "file", b"first", base_generation=1, generation_id=base_id).generation_id
    assert client.read_file(workspace, "file", io.BytesIO()).generation_id == generation_id
    assert next(client.watch(workspace, after=1, generation_id=base_id)).generation_id == generation_id
    assert client.put(workspace, "other", b"second", base_generation=2, generation_id=generation_id).changed

    async def get_first_event() -> snapws.WatchEvent:
        return await anext(snapws.AsyncClient(socket).watch(workspace, after=2, generation_id=base_id))

    with pytest.raises(snapws.BaseExpiredError):
        client.put(workspace, "file", b"edited", base_generation=2, generation_id=base_id)
    with pytest.raises(snapws.BaseExpiredError):
        next(client.watch(workspace, after=2, generation_id=base_id))
    with pytest.raises(snapws.BaseExpiredError):
        asyncio.run(get_first_event())
    with pytest.raises(snapws.InvalidArgumentError, match="generation_id"):
        client.put(workspace, "file", b"edited", base_generation=2, generation_id="xy")


@pytest.mark.parametrize("generation", [-1, 2**64, 1.5, True, None])
def test_put_refuses_an_invalid_base_generation(client, workspace, generation):
    with pytest.raises(snapws.InvalidArgumentError, match=f"base_generation is {generation},"):
        client.put(workspace, "file", b"content", base_generation=generation)


def test_put_refuses_a_pipe_without_the_flag(client: snapws.Client, workspace: str) -> None:
    generation_id = client.list_files(workspace).generation_id
    with subprocess.Popen(["echo", "text"], stdout=subprocess.PIPE) as producer:
        put = functools.partial(
            client.put, workspace, "file", producer.stdout, base_generation=1, generation_id=generation_id
        )
        with pytest.raises(snapws.InvalidArgumentError, match="accept_pipe"):
            put()
        assert put(accept_pipe=True).changed


def test_generation_number_needs_its_id(client: snapws.Client, workspace: str) -> None:
    with pytest.raises(snapws.InvalidArgumentError, match="generation_id is empty"):
        client.put(workspace, "file", b"content", base_generation=1)
    with pytest.raises(snapws.InvalidArgumentError, match="generation_id is empty"):
        next(client.watch(workspace, after=1))
    fork = client.fork(workspace, workspace + "-fork")
    assert client.put(fork.workspace, "file", b"content", base_generation=1, generation_id=fork.generation_id).changed
