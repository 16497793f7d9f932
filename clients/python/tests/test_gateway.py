import asyncio
import io
import json
import os
import pickle
import socket
import ssl
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from conftest import start_cluster

import snapws
from snapws import _gateway


@dataclass(frozen=True)
class Gateway:
    binary: str
    url: str
    ca_file: str
    signing_key_file: str
    log_file: Path

    def issue_token(self, prefix: str, ttl: str = "1h") -> str:
        flags = ["--subject=api", f"--prefix={prefix}", "--allow=read,write", f"--ttl={ttl}"]
        command = [self.binary, "token", "issue", f"--signing-key-file={self.signing_key_file}", *flags]
        return subprocess.check_output(command, text=True).strip()

    def create_client(self, prefix: str) -> snapws.Client:
        return snapws.Client(endpoint=self.url, ca_file=self.ca_file, token=self.issue_token(prefix), timeout=120)


@pytest.fixture(scope="module")
def gateway(binary: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Gateway]:
    with start_cluster(binary, tmp_path_factory.mktemp("gateway"), "--storage=1", "--gateways=1") as socket_path:
        node = json.loads((Path(socket_path).parents[1] / "cluster.json").read_text())["nodes"][-1]
        assert node["role"] == "gateway"
        yield Gateway(binary, node["url"], node["ca_file"], node["signing_key_file"], Path(node["log_file"]))


def test_files_pass_through_a_gateway(gateway: Gateway) -> None:
    client, content = gateway.create_client("files/"), os.urandom(8 << 20)
    client.create("files/a")
    events = client.watch("files/a", after=0)
    first = next(events)
    client.put("files/a", "large", content, base_generation=1, generation_id=first.generation_id, author="other")
    assert next(events).changes == [snapws.Change("large", "added")]
    events.close()
    output = io.BytesIO()
    pickle.loads(pickle.dumps(client)).read_file("files/a", "large", output)
    assert output.getvalue() == content
    assert [(entry.author, entry.subject) for entry in client.read_log("files/a")] == [("other", "api"), ("api", "api")]


def test_only_reads_share_connections(gateway: Gateway, monkeypatch: pytest.MonkeyPatch) -> None:
    connections: list[ssl.SSLSocket] = []
    connect = _gateway.Gateway.connect

    def record_connection(self: _gateway.Gateway) -> ssl.SSLSocket:
        connections.append(connect(self))
        return connections[-1]

    monkeypatch.setattr(_gateway.Gateway, "connect", record_connection)
    monkeypatch.setattr(_gateway, "_MAX_IDLE_SECONDS", 3600.0)
    with gateway.create_client("pool/") as client:
        created = client.create("pool/a")
        client.read_log("pool/a")
        client.put("pool/a", "file", b"content", base_generation=1, generation_id=created.generation_id)
        for _ in range(3):
            output = io.BytesIO()
            client.read_file("pool/a", "file", output)
            assert output.getvalue() == b"content"
        assert len(connections) == 3

        with socket.socket(fileno=os.dup(connections[1].fileno())) as duplicate:
            duplicate.shutdown(socket.SHUT_RDWR)
        assert len(client.read_log("pool/a")) == 2, "a connection that has ended is not used"
        assert len(connections) == 4

        with monkeypatch.context() as patch:
            patch.setattr(os, "getpid", lambda: 0)
            client.read_log("pool/a")
        assert len(connections) == 5, "the child of a fork does not use its parent's connection"
    assert [connection.fileno() for connection in connections] == [-1] * 5


def test_environment_selects_the_gateway(gateway: Gateway, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SNAPWS_ENDPOINT", gateway.url)
    monkeypatch.setenv("SNAPWS_CA_FILE", gateway.ca_file)
    monkeypatch.setenv("SNAPWS_TOKEN", gateway.issue_token("environment/"))

    async def create_workspace() -> str:
        return (await snapws.AsyncClient().create("environment/a")).workspace

    assert asyncio.run(create_workspace()) == "environment/a"


def test_rejected_upload_reports_its_cause(gateway: Gateway) -> None:
    client = gateway.create_client("upload/")
    for rejected, cause in [(client, "outside the token's prefix"), (client.with_token(""), "has no token")]:
        with pytest.raises(snapws.PermissionDeniedError, match=cause):
            rejected.put("other/a", "large", bytes(32 << 20), base_generation=1, generation_id="00" * 16)


def test_missing_token_replaces_the_token_of_the_client(gateway: Gateway) -> None:
    with pytest.raises(snapws.PermissionDeniedError, match="has no token"):
        gateway.create_client("missing/").with_token(None).list_workspaces()


def test_bad_connection_settings_name_their_cause(gateway: Gateway, tmp_path: Path) -> None:
    with pytest.raises(snapws.PermissionDeniedError, match="SNAPWS_CA_FILE"):
        snapws.Client(endpoint=gateway.url).list_workspaces()
    with pytest.raises(snapws.InvalidArgumentError, match="expected https"):
        snapws.Client(endpoint=gateway.url.replace("https", "http"))
    with pytest.raises(snapws.InvalidArgumentError, match="CA file"):
        snapws.Client(endpoint=gateway.url, ca_file=tmp_path / "missing")


def test_call_continues_a_trace(gateway: Gateway) -> None:
    trace_id = os.urandom(16).hex()
    gateway.create_client("trace/").with_traceparent(f"00-{trace_id}-0123456789abcdef-01").create("trace/a")
    assert f"trace_id={trace_id}" in gateway.log_file.read_text()
