"""Expected failures for the known issues of README.md."""

import sys
from types import FrameType
from typing import Any

import pytest

import snapws


class UnnamedMountError(Exception):
    """A mount remains, and the exception's kept_path does not name it."""


@pytest.mark.xfail(strict=True, raises=UnnamedMountError, reason="journal/bugs/keyboard-interrupt-leaves-a-mount.md")
def test_keyboard_interrupt_names_or_removes_the_mount(client: snapws.Client, workspace: str) -> None:
    # A trace function raises at a fixed point, as a signal handler can: the mount operation has just ended.
    def raise_interrupt(frame: FrameType, event: str, argument: Any) -> Any:
        if frame.f_code.co_name != "run_blocking":
            return None
        if event == "exception" and argument[0] is StopIteration:
            raise KeyboardInterrupt
        return raise_interrupt

    previous_trace = sys.gettrace()
    sys.settrace(raise_interrupt)
    try:
        with pytest.raises(KeyboardInterrupt) as interrupt, client.mount(workspace):
            pass
    finally:
        sys.settrace(previous_trace)
    for mount in client.list_mounts():
        if mount.path != getattr(interrupt.value, "kept_path", None):
            raise UnnamedMountError(mount.path)
