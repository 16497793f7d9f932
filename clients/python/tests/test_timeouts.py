"""The client's timeout and the calls that follow a reply."""

import asyncio
import dataclasses
import io
import math
import os
import subprocess
import time
from socket import socketpair
from types import SimpleNamespace

import pytest
from generations import get_base

import snapws
from snapws import _protocol


@pytest.mark.parametrize("is_async", [False, True])
def test_timeout_bounds_the_acknowledgement(socket, client, workspace, monkeypatch, is_async):
    run_exchange = _protocol._Exchange.run

    def answer_only_commit(exchange):
        if exchange._call.method == "Commit":
            exchange._deadline = math.inf  # The speed of the commit does not matter.
            # With a timeout, a slow commit would send a probe, which this function never answers.
            exchange._settings = dataclasses.replace(exchange._settings, timeout=math.inf)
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


def put_file(socket, workspace, content, *, is_async, timeout):
    client = (snapws.AsyncClient if is_async else snapws.Client)(socket, timeout=timeout)
    base = get_base(snapws.Client(socket), workspace, 1)
    result = client.put(workspace, "uploaded", content, accept_pipe=True, **base)
    return asyncio.run(result) if is_async else result


@pytest.mark.parametrize("is_async", [False, True])
def test_timeout_bounds_an_upload_to_a_writable_socket(socket, client, workspace, monkeypatch, is_async):
    class SingleByteReader(io.BytesIO):
        def read(self, _size=-1):
            return super().read(1)

    content = SingleByteReader(bytes(10))
    with monkeypatch.context() as patch:
        # Each read advances the client's clock by 1,000 s.
        patch.setattr(_protocol, "time", SimpleNamespace(monotonic=lambda: content.tell() * 1000.0))
        with pytest.raises(snapws.UnavailableError, match="the timeout expired"):
            put_file(socket, workspace, content, is_async=is_async, timeout=3000)
    assert client.list_files(workspace).generation == 1


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("buffering", [0, -1])
def test_timeout_bounds_the_read_of_a_stalled_pipe(socket, client, workspace, is_async, buffering):
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb", buffering) as reader, open(write_descriptor, "wb", 0) as writer:
        writer.write(b"prefix")
        with pytest.raises(snapws.UnavailableError):
            put_file(socket, workspace, reader, is_async=is_async, timeout=0.2)
    assert client.list_files(workspace).generation == 1


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("buffering", [0, -1])
def test_put_reads_a_partly_consumed_pipe_to_eof(socket, client, workspace, is_async, buffering):
    argv = ["seq", "100000"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, bufsize=buffering) as producer:
        assert producer.stdout
        prefix = producer.stdout.read(1)
        put_file(socket, workspace, producer.stdout, is_async=is_async, timeout=None)
    output = io.BytesIO()
    client.read_file(workspace, "uploaded", output)
    assert prefix + output.getvalue() == subprocess.check_output(argv)


@pytest.mark.parametrize("is_async", [False, True])
def test_put_refuses_a_nonblocking_input_without_data(socket, client, workspace, is_async):
    receiver, sender = socketpair()
    with receiver, sender, receiver.makefile("rb") as reader:
        receiver.setblocking(False)
        sender.sendall(b"prefix")
        with pytest.raises(snapws.InvalidArgumentError, match="non-blocking"):
            put_file(socket, workspace, reader, is_async=is_async, timeout=None)
    assert client.list_files(workspace).generation == 1


@pytest.mark.parametrize("is_async", [False, True])
def test_put_sends_its_header_before_the_first_read(socket, workspace, monkeypatch, is_async):
    send_request, requests = _protocol._Exchange._send, []

    def record_request(exchange, request):
        requests.append(request)
        return send_request(exchange, request)

    class CheckingReader(io.BytesIO):
        def read(self, size=-1):
            assert any(b"Transfer-Encoding: chunked" in request for request in requests)
            return super().read(size)

    monkeypatch.setattr(_protocol._Exchange, "_send", record_request)
    assert put_file(socket, workspace, CheckingReader(b"content"), is_async=is_async, timeout=None).generation == 2
