import json
import os
import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

import snapws


@pytest.fixture(scope="session")
def socket(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    """Start a real cluster, with a socket path that is too long for sockaddr_un."""
    directory = tmp_path_factory.mktemp("cluster")
    binary = os.environ.get("SNAPWS_TEST_BINARY")
    if not binary:
        binary = str(directory / "snapws")
        subprocess.run(["go", "build", "-o", binary, "./cmd/snapws"], cwd=Path(__file__).parents[3], check=True)
    flags = ["--dir", str(directory / ("long" * 30)), "--json"]
    output = subprocess.check_output([binary, "dev", "up", "--storage=3", "--executors=1", "--detach", *flags])
    yield json.loads(output)["socket"]
    subprocess.run([binary, "dev", "down", *flags], check=True)


@pytest.fixture
def client(socket: str) -> Iterator[snapws.Client]:
    with snapws.Client(socket, timeout=120) as client:
        yield client
        for mount in client.list_mounts():
            client.unmount(mount.path, discard=True)


@pytest.fixture
def workspace(client: snapws.Client) -> str:
    return client.create(f"ws-{uuid.uuid4().hex}").workspace
