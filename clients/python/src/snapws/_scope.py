"""The lifetime of a mount that a with block or a run owns."""

import contextlib
import dataclasses
import fcntl
import math
import os
import struct
import threading
import zlib
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

from . import _operations as operations
from . import errors
from ._blocking import run_blocking
from ._protocol import Operation, ReadSettings, Settings, Shielded
from .results import MountInfo

_RENEWALS_PER_TTL = 4
_MIN_RENEWAL_SECONDS, _MAX_RENEWAL_SECONDS = 0.01, 60.0


@contextlib.contextmanager
def _hold_path(path: Path) -> Iterator[None]:
    """Tell the executor that the mount's owner lives, with a lock on one byte of its parent directory."""

    def set_lock(lock_type: int) -> None:
        offset = zlib.crc32(os.fsencode(path.name))
        fcntl.fcntl(parent, fcntl.F_OFD_SETLK, struct.pack("hhqqi0q", lock_type, os.SEEK_SET, offset, 1, 0))

    parent, process_id = os.open(path.parent, os.O_RDONLY | os.O_DIRECTORY), os.getpid()
    try:
        set_lock(fcntl.F_RDLCK)
        yield
    finally:
        if os.getpid() == process_id:  # A forked process shares the lock, and must not end it.
            set_lock(fcntl.F_UNLCK)
        os.close(parent)


def _get_renewal_seconds(ttl: timedelta | None) -> float:
    seconds = ttl.total_seconds() / _RENEWALS_PER_TTL if ttl else math.inf
    return min(max(seconds, _MIN_RENEWAL_SECONDS), _MAX_RENEWAL_SECONDS)


class Scope:
    """Renews one mount from a thread, so that neither blocking work nor a busy event loop lets its TTL pass."""

    def __init__(self, info: MountInfo) -> None:
        self.info = info
        self.committed_generation = 0
        """That of the last commit of the with block."""
        self.kept_until = info.mounted_time + info.ttl if info.ttl else None
        """The earliest time at which the mount can expire, or None once the executor has confirmed that it cannot."""
        self._process_id = os.getpid()
        self._is_unmounted = False
        self._pending_discard: bool | None = None
        """The argument of an unmount without a response, which the executor may still complete."""
        self._is_stopped = threading.Event()
        self._hold = contextlib.ExitStack()

    def start_renewals(self) -> Operation[None]:
        with contextlib.suppress(OSError):  # This process does not see the mount's parent, or cannot read it.
            self._hold.enter_context(_hold_path(self.info.path))
        settings = dataclasses.replace((yield ReadSettings()), timeout=math.inf, report_progress=None)
        threading.Thread(target=self._renew, args=(settings,), name="snapws-renew", daemon=True).start()

    def stop_renewals(self) -> None:
        with contextlib.suppress(IndexError):  # A concurrent call from the renewal thread has popped the callback.
            self._hold.close()
        self._is_stopped.set()

    def record_unmount(self) -> None:
        """Release the path, which another mount can now take."""
        self._is_unmounted = True
        self.stop_renewals()

    def _renew(self, settings: Settings) -> None:
        ttl = self.info.ttl
        while not self._is_stopped.wait(_get_renewal_seconds(ttl)):
            try:
                ttl = run_blocking(settings, self._send_renewal(None))
            except errors.NotFoundError:
                self.stop_renewals()
            except errors.SnapwsError:
                pass  # The lock on the path counts as a renewal, as after the token has expired.

    def _send_renewal(self, ttl: timedelta | None) -> Operation[timedelta | None]:
        start = datetime.now(UTC)
        ttl = (yield from operations.renew(self.info.path, ttl=ttl)).ttl
        self.kept_until = start + ttl if ttl else None
        return ttl

    def record_failed_unmount(self, error: errors.SnapwsError, *, discard: bool) -> None:
        if error._is_from_executor:
            self._pending_discard = None
        elif isinstance(error, errors.OutcomeUnknownError):
            self._pending_discard = discard

    def confirm_kept(self) -> Operation[tuple[bool, datetime | None]]:
        """Remove the TTL. Return whether the mount may exist, and when it can end if the executor did not answer."""
        try:
            yield from self._send_renewal(timedelta(0))
        except errors.NotFoundError:
            return False, None
        except errors.SnapwsError:
            pass
        else:
            # That call may have overtaken the unmount. A repeat has the same result.
            if (discard := self._pending_discard) is not None:
                try:
                    yield from operations.end_own_mount(self.info.path, mount_id=self.info.mount_id, discard=discard)
                except errors.SnapwsError as error:
                    self.record_failed_unmount(error, discard=discard)
                else:
                    return False, None
        return True, self.kept_until if self._pending_discard is None else datetime.now(UTC)

    def enter(self, *, needs_ttl: bool) -> Operation[None]:
        """Start a with block. needs_ttl gives a mount without one the default TTL."""
        try:
            if needs_ttl and not self.info.ttl:
                ttl = yield from self._send_renewal(operations.DEFAULT_TTL)
                self.info = dataclasses.replace(self.info, ttl=ttl)
            yield from self.start_renewals()
        except GeneratorExit:
            raise
        except BaseException as error:
            yield from self.exit(error)
            raise

    def exit(self, pending_error: BaseException | None) -> Operation[None]:
        """End a with block. A failure to unmount does not hide the block's own error."""
        try:
            yield Shielded(self._unmount(self.info.path, pending_error), pending_error)
        except BaseException as error:
            errors.note_committed(error, self.committed_generation)
            if self.committed_generation and isinstance(error, errors.SnapwsError):
                vars(error)["retryable"] = False  # A repeat of the block would apply its work twice.
            raise
        finally:
            self.stop_renewals()

    def complete_exit(self, error: BaseException) -> Operation[None]:
        """Follow an error of enter or exit, which skips their clean-up if a signal handler has raised it."""
        errors.note_committed(error, self.committed_generation)
        if not self._is_unmounted and not errors.is_mount_named(error, self.info.path):
            yield from self.exit(error)
        self.stop_renewals()

    def _unmount(self, path: Path, pending_error: BaseException | None) -> Operation[None]:
        # A child that the block has forked leaves it by SystemExit, while its parent still uses the mount.
        if self._is_unmounted or (pending_error and os.getpid() != self._process_id):
            return
        try:
            yield from operations.end_own_mount(path, mount_id=self.info.mount_id)
        except errors.SnapwsError as error:
            if not isinstance(error, errors.OutcomeUnknownError) or (yield from operations.may_be_mounted(self.info)):
                self.record_failed_unmount(error, discard=False)
                is_pending = self._pending_discard is not None
                may_exist, kept_until = yield from self.confirm_kept()
                if is_pending and not may_exist:
                    self._is_unmounted = True
                    return
                errors.note_kept_mount(pending_error or error, path)
                errors.note_expiry(pending_error or error, kept_until)
                if pending_error is None:
                    raise
                return
        self._is_unmounted = True
