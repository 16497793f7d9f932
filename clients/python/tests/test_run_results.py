"""What only Python's run can get wrong. test/conformance has what it shares with Go's."""

import asyncio
import os
import subprocess
import sys

import pytest
from generations import get_base

import snapws
from snapws import _protocol


def change_file(client, workspace, name):
    client.run(workspace, lambda mount: (mount.path / name).write_text(mount.mount_id))


def test_rerun_has_the_options_of_iterators(client, workspace):
    client.update_rules(workspace, exclude=["*.out"])
    read_trackings = []

    def work(mount):
        read_trackings.append(bool(mount.read_tracking))
        for name in ("file", "model.out"):
            (mount.path / name).write_text("ours")
        if mount.generation == 1:
            change_file(client, workspace, "file")

    client.run(workspace, work, retries=1, mount={"track_reads": iter(["input"])}, commit={"save": iter(["model.out"])})
    assert read_trackings == [True, True]
    assert [entry.path for entry in client.list_files(workspace).entries] == ["file", "model.out"]


def test_commit_of_a_nested_block_is_not_that_of_the_run(client, workspace):
    other_workspace = client.create(f"{workspace}-memory").workspace

    def work(mount):
        (mount.path / "code").touch()
        with client.mount(other_workspace) as memory:
            (memory.path / "note").touch()
            memory.commit()
            (memory.path / "unsaved").touch()

    with pytest.raises(snapws.UncommittedChangesError) as failure:
        client.run(workspace, work)
    assert failure.value.committed_generation == 0
    assert (failure.value.kept_path / "code").exists()
    assert all(str(mount.path) in str(failure.value.__notes__) for mount in client.list_mounts())


def test_generator_function_is_refused(client, socket, workspace):
    def generate(mount):
        yield mount

    async def generate_asynchronously(mount):
        yield mount

    with pytest.raises(TypeError, match="generator"):
        client.run(workspace, generate, commit={"request_id": "job"})
    with pytest.raises(TypeError, match="generator"):
        asyncio.run(snapws.AsyncClient(socket).run(workspace, generate_asynchronously, commit={"request_id": "job"}))
    assert client.run(workspace, lambda mount: (mount.path / "file").touch(), commit={"request_id": "job"}).changed


@pytest.mark.parametrize("is_run", [False, True])
def test_exit_of_a_forked_child_ends_no_mount(socket, client, workspace, is_run):
    program = f"""
import os, sys, snapws
def work(mount):
    if (process_id := os.fork()) == 0:
        sys.exit()
    os.waitpid(process_id, 0)
    (mount.path / "file").touch()
client = snapws.Client({socket!r}, timeout=120)
if {is_run}:
    client.run({workspace!r}, work, discard_on_failure=True)
else:
    with client.mount({workspace!r}) as mount:
        work(mount)
        mount.commit()
"""
    subprocess.run([sys.executable, "-c", program], check=True)
    assert [entry.path for entry in client.list_files(workspace).entries] == ["file"]


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("method", ["Checkpoint", "Unmount"])
def test_interrupted_run_names_its_proposal_or_keeps_its_mount(
    socket, client, workspace, monkeypatch, method, is_async
):
    run_exchange, pending_methods = _protocol._Exchange.run, {method}

    class InterruptError(BaseException):
        pass

    def interrupt_reply(exchange):
        response = yield from run_exchange(exchange)
        if exchange._call.method in pending_methods:
            pending_methods.clear()
            raise InterruptError
        return response

    async def run_asynchronously():
        with pytest.raises(InterruptError) as failure:
            await snapws.AsyncClient(socket).run(workspace, work, propose=True, discard_on_failure=True)
        return failure

    def work(mount):
        (mount.path / "file").touch()

    monkeypatch.setattr(_protocol._Exchange, "run", interrupt_reply)
    if is_async:
        failure = asyncio.run(run_asynchronously())
    else:
        with pytest.raises(InterruptError) as failure:
            client.run(workspace, work, propose=True, discard_on_failure=True)
    [proposal] = client.list_checkpoints(workspace)
    if method == "Unmount":
        assert failure.value.checkpoint == proposal.checkpoint
    else:
        assert (failure.value.kept_path / "file").exists()


def test_pipe_behind_a_wrapper_needs_accept_pipe(client, workspace):
    class Wrapper:
        def __init__(self, file):
            self.read, self.fileno = file.read, file.fileno

    read_descriptor, write_descriptor = os.pipe()
    os.close(write_descriptor)
    with open(read_descriptor, "rb") as pipe, pytest.raises(snapws.InvalidArgumentError, match="pipe"):
        client.put(workspace, "file", Wrapper(pipe), **get_base(client, workspace, 1))


@pytest.mark.parametrize("is_run", [False, True])
def test_output_of_a_refused_commit_is_kept(client, workspace, is_run):
    def write_output(mount):
        (mount.path / "model.out").write_text("larger than the limit")

    def commit_in_block():
        with client.mount(workspace) as mount:
            write_output(mount)
            mount.commit(save=["model.out"])

    client.update_configuration(workspace, exclude=["*.out"], max_bytes=1)
    with pytest.raises(snapws.LimitExceededError) as failure:
        client.run(workspace, write_output, commit={"save": ["model.out"]}) if is_run else commit_in_block()
    assert (failure.value.kept_path / "model.out").exists()
