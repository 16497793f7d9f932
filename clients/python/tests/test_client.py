import asyncio
import concurrent.futures
import io
import os
import random
import socket as sockets
import tarfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

import snapws
from snapws._protocol import decode_error_detail


def commit_file(client, workspace, name, content, **options):
    with client.mount(workspace) as mount:
        (mount.path / name).write_bytes(content)
        return mount.commit(**options)


def encode_reply(body):
    return b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)


def test_round_trip(client, tmp_path):
    name = os.fsdecode(b"not-utf-8-\xff")
    (tmp_path / "file").write_text("old")
    assert client.create("round-trip", source=tmp_path) == snapws.CreateResult("round-trip", 1, [])
    with client.mount("round-trip", labels={"run": "42"}) as mount:
        assert (mount.generation, (mount.path / "file").read_text()) == (1, "old")
        assert client.list_mounts() == [mount.info]
        (mount.path / name).write_text("new")
        assert mount.get_status().changes == [snapws.Change(name, "added")]
        assert mount.commit("Add a file", request_id="key") == snapws.CommitResult("round-trip", 2, True, 1, [], False)
        assert not mount.commit().changed
    assert not mount.path.exists()
    [entry] = client.read_log("round-trip", limit=1)
    assert (entry.generation, entry.base_generation, entry.message, entry.request_id) == (2, 1, "Add a file", "key")
    assert abs(entry.time - datetime.now(UTC)) < timedelta(hours=1)
    assert client.diff("round-trip", 2, 1) == [snapws.Change(name, "deleted")]
    assert snapws.Workspace("round-trip", 2) in client.list_workspaces()


def test_conflict_keeps_changes(client, workspace):
    with client.mount(workspace) as mount:
        (mount.path / "file").write_text("ours")
        commit_file(client, workspace, "file", b"theirs", author="alice")
        with pytest.raises(snapws.ConflictError) as refusal:
            mount.commit()
        assert refusal.value.conflicts == [snapws.Conflict("file", 2, "alice")]
        assert mount.rebase(ours=["file"]).generation == 2
        assert mount.commit().generation == 3


def test_with_block_never_discards(client, workspace):
    with pytest.raises(snapws.UncommittedChangesError), client.mount(workspace) as forgotten:
        (forgotten.path / "first").touch()
    failed = client.mount(workspace)
    (failed.path / "second").touch()
    with pytest.raises(KeyError) as failure, failed:
        raise KeyError
    assert str(failed.path) in failure.value.__notes__[0]
    assert (forgotten.commit().generation, failed.commit().generation) == (2, 3)


def test_history_and_operations(client, workspace):
    content = random.Random(1).randbytes(3_000_000)
    commit_file(client, workspace, "large", content)
    assert client.tag(workspace, "stable") == client.delete_tag(workspace, "stable") == 2
    assert client.restore(workspace, 1) == 3
    fork = client.fork(workspace, workspace + "-fork", generation=2).workspace
    client.delete(fork)
    with pytest.raises(snapws.NotFoundError):
        client.export(fork, io.BytesIO())
    client.undelete(fork)
    output = io.BytesIO()
    client.export(fork, output)
    with tarfile.open(fileobj=io.BytesIO(output.getvalue())) as archive:
        assert archive.extractfile("large").read() == content
    rules = snapws.PathRules(exclude=["*.tmp"], merge=[snapws.MergeRule("*.json", "json")])
    assert client.set_rules(workspace, rules) == client.get_rules(workspace) == rules
    assert client.prefetch(workspace) == 3
    assert {location.name for location in client.locate(workspace)} <= {"executor-0"}
    assert client.collect(workspace) >= 0
    assert client.verify(workspace) == []
    assert [node.state for node in client.get_cluster_status().nodes] == ["ready"] * 3
    with pytest.raises(snapws.UnavailableError):
        client.check_stop("storage-0", "storage-1")
    with pytest.raises(snapws.NotFoundError):
        client.check_stop("storage-9")


def test_bad_input(client, workspace):
    with pytest.raises(snapws.AlreadyExistsError):
        client.create(workspace)
    for name in ["a/../b", "\udcff"]:
        with pytest.raises(snapws.InvalidArgumentError):
            client.create(name)
    with pytest.raises(snapws.InvalidArgumentError):
        client.mount(workspace, generation=-1)
    with pytest.raises(snapws.InvalidArgumentError):
        client.commit("/absent", require_unchanged="one-string")
    with pytest.raises(snapws.LimitExceededError):
        client.commit("/absent", "m" * (17 << 20))
    with client.mount(workspace) as mount:
        with (mount.path / "open").open("w"), pytest.raises(snapws.BusyError) as busy:
            mount.commit()
        assert busy.value.retryable
        mount.unmount(discard=True)


def test_mount_is_repeatable_by_request_id(client, workspace):
    assert client.mount(workspace, request_id="key").info == client.mount(workspace, request_id="key").info


def test_async_client(socket, workspace):
    async def write_note(client, name):
        async with client.mount(workspace) as mount:
            (mount.path / name).touch()
            return (await mount.commit()).generation

    async def main():
        async with snapws.AsyncClient(socket) as client:
            generations = await asyncio.gather(*(write_note(client, str(index)) for index in range(10)))
            assert sorted(generations) == list(range(2, 12))
            mount = await client.mount(workspace, read_only=True)
            assert len(os.listdir(mount)) == 10
            await mount.unmount()
            with pytest.raises(snapws.NotFoundError):
                await mount.get_status()

    asyncio.run(main())


@pytest.mark.parametrize("client_class", [snapws.Client, snapws.AsyncClient])
def test_outcome_is_unknown_only_for_sent_mutation(client_class, tmp_path: Path):
    def call(method, *arguments):
        result = getattr(client_class(tmp_path / "s").with_timeout(0.5), method)(*arguments)
        asyncio.run(result)

    with pytest.raises(snapws.UnavailableError):
        call("commit", "/mount")
    with sockets.socket(sockets.AF_UNIX) as silent_executor:
        silent_executor.bind(str(tmp_path / "s"))
        silent_executor.listen()
        with pytest.raises(snapws.OutcomeUnknownError):
            call("commit", "/mount")
        with pytest.raises(snapws.UnavailableError):
            call("list_mounts")


def test_every_truncated_reply_is_an_unknown_outcome(tmp_path: Path):
    reply = encode_reply(b'{"generation": "2"}')
    client = snapws.Client(tmp_path / "s", timeout=60)
    with sockets.socket(sockets.AF_UNIX) as executor, concurrent.futures.ThreadPoolExecutor() as pool:
        executor.bind(str(tmp_path / "s"))
        executor.listen()
        for length in range(len(reply) + 1):
            commit = pool.submit(client.commit, "/mount")
            with executor.accept()[0] as connection:
                connection.recv(1 << 16)
                connection.sendall(reply[:length])
            assert length == len(reply) or isinstance(commit.exception(), snapws.OutcomeUnknownError)
        assert commit.result().generation == 2


def test_slow_call_reports_progress(tmp_path: Path):
    reports = []
    client = snapws.Client(tmp_path / "s", timeout=60).with_progress(reports.append)
    with sockets.socket(sockets.AF_UNIX) as executor, concurrent.futures.ThreadPoolExecutor() as pool:
        executor.bind(str(tmp_path / "s"))
        executor.listen()
        prefetch = pool.submit(client.prefetch, "notes")
        with executor.accept()[0] as call, executor.accept()[0] as poll:
            request_id = call.recv(1 << 16).split(b"Snapws-Request-Id: ")[1].split()[0]
            assert poll.recv(1 << 16).endswith(b'{"requestId": "%s"}' % request_id)
            call.sendall(encode_reply(b'{"generation": "2"}'))
            poll.sendall(encode_reply(b'{"phase": "fetch", "doneBytes": "1"}'))
        assert (prefetch.result(), reports) == (2, [snapws.Progress("fetch", 1, 0)])


def test_error_detail_skips_unknown_fields():
    unknown_fields = b"\x20\x96\x01" + b"\x29" + bytes(8) + b"\x35" + bytes(4) + b"\x3a\x01x"
    error = decode_error_detail(unknown_fields + b"\x0a\x08no_space\x12\x04full")
    assert (type(error), str(error)) == (snapws.NoSpaceError, "full")


def test_random_error_detail_gives_snapws_error():
    generator = random.Random(1)
    for _ in range(20_000):
        data = b"\x0a\x08conflict" + bytes(generator.choices(b"\x00\x01\x02\x08\x0a\x10\x12\x1a\xff", k=8))
        assert isinstance(decode_error_detail(data), snapws.SnapwsError)
