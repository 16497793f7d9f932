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


@pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")
def test_sandboxed_run_waits_for_descendants_and_takes_no_options(socket, client, workspace):
    run_example(socket, "sandboxed_run.py", workspace, "sh", "-c", "(echo 1; sleep 0.5; echo 2) > steps &")
    with client.mount(workspace) as mount:
        assert (mount.path / "steps").read_text() == "1\n2\n"
    with pytest.raises(subprocess.CalledProcessError):
        run_example(socket, "sandboxed_run.py", workspace, "--ro-bind", "/etc", "/etc", "ls", "/etc")


def test_best_of_n(socket, client, workspace, binary):
    # Candidate 4 fails and the reviewer rejects 3. Another commit takes the path of 2 during its review.
    agent = 'echo "score $CANDIDATE" > "answer-$CANDIDATE"; [ "$CANDIDATE" != 4 ]'
    reviewer = f"""score=$(sed -n 's/^+score //p'); echo "$score"
        [ "$score" != 2 ] || {binary} run {workspace} -- sh -c 'echo other > answer-2' >&2; [ "$score" != 3 ]"""
    run_example(socket, "best_of_n.py", workspace, "5", agent, reviewer)
    with client.mount(workspace) as mount:
        contents = {path.name: path.read_text() for path in mount.path.iterdir()}
    assert contents == {"answer-1": "score 1\n", "answer-2": "other\n"}
    with pytest.raises(subprocess.CalledProcessError):
        run_example(socket, "best_of_n.py", workspace, "1", "echo 1 > rejected", "false")
    assert client.list_checkpoints(workspace) == []
