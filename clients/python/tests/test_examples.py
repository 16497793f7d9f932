import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


def run_example(socket, name, *arguments):
    path = Path(__file__).parents[3] / "examples/python" / name
    subprocess.run([sys.executable, path, *arguments], env=os.environ | {"SNAPWS_SOCKET": socket}, check=True)


def test_append_concurrently(socket, client, workspace):
    run_example(socket, "append_concurrently.py", workspace)
    with client.mount(workspace) as mount:
        assert sorted((mount.path / "log.txt").read_text().splitlines()) == [f"run {run}" for run in range(10)]


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
def test_sandboxed_run(socket, client, workspace):
    run_example(socket, "sandboxed_run.py", workspace, "sh", "-c", "echo $(id -u) $PWD > report")
    with client.mount(workspace) as mount:
        assert (mount.path / "report").read_text() == f"{os.geteuid() or 65534} /workspace\n"
