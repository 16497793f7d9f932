"""SIGINT while the blocking client runs its own code."""

import itertools
import signal
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from types import FrameType

import pytest

import snapws

FUNCTION_NAMES = {"run_blocking", "_run_shielded", "_send_mount", "start_renewals", "run_deferring_interrupts"}


@pytest.fixture(autouse=True)
def install_default_handler() -> Iterator[None]:
    """A background job of a shell inherits SIG_IGN."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


def interrupt_at_event(action: Callable[[], object], event_index: int) -> KeyboardInterrupt | None:
    """Send SIGINT as one of FUNCTION_NAMES starts, or as a C call in it ends. Return None after the last."""
    event_count = 0

    def count_event(frame: FrameType, event: str, _argument: object) -> None:
        nonlocal event_count
        if event in ("call", "c_return", "c_exception") and frame.f_code.co_name in FUNCTION_NAMES:
            event_count += 1
            if event_count == event_index + 1:
                signal.raise_signal(signal.SIGINT)

    sys.setprofile(count_event)
    try:
        action()
    except KeyboardInterrupt as interrupt:
        return interrupt
    finally:
        sys.setprofile(None)
    assert event_count <= event_index, "SIGINT was sent, and no KeyboardInterrupt was raised"
    return None


@pytest.mark.parametrize("uses_run", [False, True])
def test_keyboard_interrupt_names_or_removes_the_mount(
    client: snapws.Client, workspace: str, tmp_path: Path, uses_run: bool
) -> None:
    def use_mount() -> None:
        if uses_run:
            client.run(workspace, lambda _: None, scratch_directory=tmp_path)
        else:
            with client.mount(workspace):
                pass

    for event_index in itertools.count():
        interrupt = interrupt_at_event(use_mount, event_index)
        assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
        for mount in client.list_mounts():
            assert mount.path == getattr(interrupt, "kept_path", None), f"event_index is {event_index}"
            client.unmount(mount.path, discard=True)
        if interrupt is None:
            break
    assert event_index > len(FUNCTION_NAMES)


def test_work_sees_and_can_replace_the_handler(client: snapws.Client, workspace: str, tmp_path: Path) -> None:
    def replace_handler(_mount: snapws.MountInfo) -> None:
        assert signal.signal(signal.SIGINT, signal.SIG_IGN) is signal.default_int_handler

    client.run(workspace, replace_handler, scratch_directory=tmp_path)
    assert signal.getsignal(signal.SIGINT) is signal.SIG_IGN
