"""A failure of the unmount at the end of a with block that has committed."""

import asyncio

import pytest

import snapws
from snapws import _protocol


@pytest.fixture(params=["blocking", "asyncio"])
def commit_in_block(request, socket, client, workspace):
    def commit_blocking():
        with client.mount(workspace) as mount:
            (mount.path / "output").touch()
            mount.commit()

    async def commit_async():
        async with snapws.AsyncClient(socket).mount(workspace) as mount:
            (mount.path / "output").touch()
            await mount.commit()

    return commit_blocking if request.param == "blocking" else lambda: asyncio.run(commit_async())


def fail_unmounts(patch, *, is_applied):
    run_exchange = _protocol._Exchange.run

    def run(exchange):
        if exchange._call.method != "Unmount":
            return (yield from run_exchange(exchange))
        if not is_applied:
            raise snapws.UnavailableError("no executor")
        yield from run_exchange(exchange)
        raise snapws.OutcomeUnknownError("no reply")

    patch.setattr(_protocol._Exchange, "run", run)


def test_lost_reply_of_an_applied_unmount_raises_nothing(client, commit_in_block, monkeypatch):
    with monkeypatch.context() as patch:
        fail_unmounts(patch, is_applied=True)
        commit_in_block()
    assert client.list_mounts() == []


def test_failed_unmount_reports_the_commit(client, commit_in_block, monkeypatch):
    with monkeypatch.context() as patch:
        fail_unmounts(patch, is_applied=False)
        with pytest.raises(snapws.UnavailableError) as failure:
            commit_in_block()
    assert (failure.value.committed_generation, failure.value.retryable) == (2, False)
    assert [mount.path for mount in client.list_mounts()] == [failure.value.kept_path]
