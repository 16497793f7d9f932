import contextlib
import json
import os
import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

import snapws

REPOSITORY_ROOT = Path(__file__).parents[3]


@contextlib.contextmanager
def start_cluster(binary: str, directory: Path, *startup_flags: str) -> Iterator[str]:
    """Start a real cluster, with a socket path that is too long for sockaddr_un."""
    flags = ["--dir", str(directory / ("long" * 30)), "--json"]
    command = [binary, "dev", "up", "--storage=3", "--executors=1", "--detach", *flags, *startup_flags]
    output = subprocess.check_output(command)
    yield json.loads(output)["socket"]
    subprocess.run([binary, "dev", "down", *flags], check=True)


@pytest.fixture(scope="session")
def binary(tmp_path_factory: pytest.TempPathFactory) -> str:
    binary = os.environ.get("SNAPWS_TEST_BINARY")
    if not binary:
        binary = str(tmp_path_factory.mktemp("build") / "snapws")
        subprocess.run(["go", "build", "-o", binary, "./cmd/snapws"], cwd=REPOSITORY_ROOT, check=True)
    return binary


@pytest.fixture(scope="session")
def socket(binary: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with start_cluster(binary, tmp_path_factory.mktemp("cluster")) as path:
        yield path


@pytest.fixture
def copy_client(binary: str, tmp_path: Path) -> Iterator[snapws.Client]:
    """Return a client of a cluster that uses the copy backend."""
    with start_cluster(binary, tmp_path, "--executor-flag=--backend=copy") as path:
        yield snapws.Client(path, timeout=120)


@pytest.fixture
def single_node_socket(binary: str, tmp_path: Path) -> Iterator[str]:
    """Return the socket of a cluster with one storage node, whose leader cannot change."""
    with start_cluster(binary, tmp_path, "--storage=1") as path:
        yield path


@pytest.fixture
def client(socket: str) -> Iterator[snapws.Client]:
    with snapws.Client(socket, timeout=120) as client:
        yield client
        for mount in client.list_mounts():
            client.unmount(mount.path, discard=True)


@pytest.fixture
def workspace(client: snapws.Client) -> str:
    return client.create(f"ws-{uuid.uuid4().hex}").workspace
