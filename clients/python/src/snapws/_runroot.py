"""The directory that holds one user's runs, and that each isolated run hides."""

import contextlib
import os
import stat
import tempfile
from pathlib import Path

from .errors import InvalidArgumentError


def create_run_root() -> Path:
    """Return the directory in which the command line mounts this user's runs too."""
    root = Path(tempfile.gettempdir(), f"snapws-runs-uid{os.geteuid()}")
    try:
        with contextlib.suppress(FileExistsError):
            root.mkdir(0o711)
        status = root.lstat()
        if not stat.S_ISDIR(status.st_mode) or status.st_mode & 0o022 or status.st_uid != os.geteuid():
            raise PermissionError(f"{root} must be a directory of this user that no other user may write")
        root.chmod(0o711)  # The umask may have applied.
    except OSError as error:
        message = f"cannot use the temporary directory; name a directory or set TMPDIR: {error}"
        raise InvalidArgumentError(message) from error
    return root
