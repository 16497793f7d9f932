import io
import os
import tarfile
from pathlib import Path
from typing import Any, BinaryIO, cast

import pytest

import snapws


class ShortWriter(io.RawIOBase):
    def __init__(self) -> None:
        self.content = b""

    def write(self, data: Any) -> int:
        self.content += data[:1000]
        return min(len(data), 1000)


def test_export_repeats_short_writes(client: snapws.Client, workspace: str) -> None:
    with client.mount(workspace) as mount:
        (mount.path / "program").write_bytes(b"x" * 200_000)
        (mount.path / "program").chmod(0o4755)
        mount.commit()
    for preserve_setuid, expected_mode in (False, 0o755), (True, 0o4755):
        output = ShortWriter()
        client.export(workspace, cast("BinaryIO", output), preserve_setuid=preserve_setuid)
        with tarfile.open(fileobj=io.BytesIO(output.content)) as archive:
            assert archive.getmember("program").mode == expected_mode
        assert output.content.count(b"x" * 1000) == 200

    reader, writer = os.pipe2(os.O_NONBLOCK)
    with open(reader, "rb"), open(writer, "wb", buffering=0) as pipe, pytest.raises(BlockingIOError):
        client.export(workspace, pipe)


def test_mount_socket(client: snapws.Client, workspace: str, tmp_path: Path) -> None:
    socket = tmp_path / "socket"
    with client.mount(workspace, mount_socket=socket) as mount, snapws.Client(socket) as run_client:
        assert mount.info.mount_socket == socket
        protected = client.list_protected_paths()
        assert mount.path in protected.directories
        assert protected.sockets == [socket]
        assert run_client.get_status(mount.path).generation == 1
        with pytest.raises(snapws.PermissionDeniedError):
            run_client.list_workspaces()
        with pytest.raises(snapws.PermissionDeniedError):
            run_client.export(workspace, io.BytesIO())


def test_compare_source(client: snapws.Client, workspace: str, tmp_path: Path) -> None:
    assert client.compare_source(workspace, tmp_path) == snapws.Comparison(1, "")
    (tmp_path / "file").touch()
    assert client.compare_source(workspace, tmp_path) == snapws.Comparison(0, "file")
