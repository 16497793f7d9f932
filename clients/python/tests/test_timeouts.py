"""The client's timeout and the calls that follow a reply."""

import asyncio
import math
import time

import pytest

import snapws
from snapws import _protocol


@pytest.mark.parametrize("is_async", [False, True])
def test_timeout_bounds_the_acknowledgement(socket, client, workspace, monkeypatch, is_async):
    run_exchange = _protocol._Exchange.run

    def answer_only_commit(exchange):
        if exchange._call.method == "Commit":
            exchange._deadline = math.inf  # The speed of the commit does not matter.
            return (yield from run_exchange(exchange))
        while True:
            yield _protocol.Wait(_protocol._CLEANUP_SECONDS)

    with client.mount(workspace) as mount, monkeypatch.context() as patch:
        (mount.path / "output").touch()
        patch.setattr(_protocol, "_CLEANUP_SECONDS", 120.0)
        patch.setattr(_protocol._Exchange, "run", answer_only_commit)
        start = time.monotonic()
        result = (snapws.AsyncClient if is_async else snapws.Client)(socket, timeout=0.1).commit(mount.path)
        assert (asyncio.run(result) if is_async else result).generation == 2
        assert time.monotonic() - start < _protocol._CLEANUP_SECONDS
