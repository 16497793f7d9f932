import os
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

import snapws


@pytest.fixture
def cgroup() -> Iterator[Path]:
    """Create a version 2 cgroup below that of this process."""
    mount_points = [line.split()[1] for line in Path("/proc/mounts").read_text().splitlines() if " cgroup2 " in line]
    own_path = Path("/proc/self/cgroup").read_text().rpartition("0::/")[2].strip()
    if not mount_points or not os.access(Path(mount_points[0], own_path), os.W_OK):
        pytest.skip("needs a writable cgroup")
    path = Path(mount_points[0], own_path, f"snapws-test-{uuid.uuid4().hex}")
    path.mkdir()
    yield path
    path.rmdir()


def test_live_rebase(client: snapws.Client, workspace: str, cgroup: Path) -> None:
    with client.mount(workspace, cgroup=cgroup) as mount, client.mount(workspace) as other:
        assert (mount.info.cgroup, other.info.cgroup) == (cgroup, None)
        (other.path / "theirs").write_text("new")
        generation = other.commit().generation
        with pytest.raises(snapws.InvalidArgumentError):
            other.rebase(live=True)
        with (mount.path / "log").open("w"):
            assert mount.rebase(live=True).generation == generation
            assert (mount.path / "theirs").read_text() == "new"
            assert mount.commit(allow_open_files=True).generation == generation + 1
