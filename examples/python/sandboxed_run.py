"""Run an untrusted command in bubblewrap, as a user other than root, and commit its changes if it succeeds.

The command sees the snapshot at /workspace and the host's /usr. It has no network, and cannot reach
the executor's socket or any other mount.

Usage: python sandboxed_run.py WORKSPACE COMMAND...
"""

import os
import subprocess
import sys

import snapws

NOBODY = 65534
SANDBOX = """
    bwrap --unshare-all --die-with-parent --new-session --clearenv --setenv PATH /usr/bin
    --ro-bind /usr /usr --symlink usr/bin /bin --symlink usr/lib /lib --symlink usr/lib64 /lib64
    --dev /dev --tmpfs /tmp --chdir /workspace
"""
# bubblewrap kills what is left in the sandbox when its command exits, so this waits until no other process is left.
WAIT_FOR_DESCENDANTS = '(exec "$@"); status=$?; while kill -0 -1 2>/dev/null; do sleep 0.05; done; exit $status'


def main(workspace: str, command: list[str]) -> None:
    # A supervisor that runs as root gives the files, and the process, to another user.
    owner = (NOBODY, NOBODY) if os.geteuid() == 0 else None
    credentials = {"user": NOBODY, "group": NOBODY, "extra_groups": []} if owner else {}
    with snapws.Client() as client, client.mount(workspace, owner=owner) as mount:
        # After a failure, the with block keeps a mount that has changes, and the exception names it.
        sandbox = [*SANDBOX.split(), "--bind", mount.path, "/workspace", "--"]
        subprocess.run([*sandbox, "sh", "-c", WAIT_FOR_DESCENDANTS, "sh", *command], check=True, **credentials)
        print(f"committed generation {mount.commit(merge='text').generation}")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
