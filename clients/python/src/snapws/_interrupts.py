"""Confines SIGINT to the steps at which an operation can clean up.

Python runs a signal handler between any two calls. An exception that it raises there skips the operation's clean-up.
"""

import signal
import threading
from collections.abc import Callable
from pathlib import Path
from types import FrameType
from typing import TypeVar

from ._blocking import perform_step, run_blocking
from ._protocol import Operation, Settings, Wait, Work
from .errors import note_kept_mount

T = TypeVar("T")


class _InterruptDeferral:
    def __init__(self) -> None:
        self._handler: Callable[[int, FrameType | None], object] | None = None
        self._pending_frames: list[FrameType | None] = []

    def replace_handler(self) -> None:
        """Start to record SIGINT. Only the main thread runs handlers, and only a Python handler can raise."""
        handler = signal.getsignal(signal.SIGINT)
        if self._handler is None and callable(handler) and threading.current_thread() is threading.main_thread():
            signal.signal(signal.SIGINT, lambda _, frame: self._pending_frames.append(frame))
            self._handler = handler

    def restore_handler(self) -> None:
        """Reinstall the program's handler, and call it if a SIGINT was recorded."""
        if handler := self._handler:
            self._handler = None
            signal.signal(signal.SIGINT, handler)
            frames, self._pending_frames = self._pending_frames, []
            if frames:
                handler(signal.SIGINT, frames[0])

    def perform_interruptible_step(self, step: Wait | Work) -> object:
        try:
            try:
                self.restore_handler()
                return perform_step(step)
            finally:
                self.replace_handler()
        finally:
            self.replace_handler()  # SIGINT can interrupt the first call.


def run_deferring_interrupts(
    settings: Settings, operation: Operation[T], get_kept_path: Callable[[T], Path | None] = lambda _: None
) -> T:
    """Like run_blocking, but handle SIGINT only in a Wait, in Work, or after operation has ended.

    In the last case the handler's exception gets the kept_path of operation's exception, or get_kept_path(result).
    """
    deferral, kept_path = _InterruptDeferral(), None
    try:
        try:
            deferral.replace_handler()
            result = run_blocking(settings, operation, deferral.perform_interruptible_step)
            kept_path = get_kept_path(result)
        except BaseException as error:
            kept_path = getattr(error, "kept_path", None)
            raise
        finally:
            deferral.restore_handler()
    except BaseException as error:
        if kept_path:
            note_kept_mount(error, kept_path)
        raise
    return result
