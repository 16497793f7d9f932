"""The operations that empty an executor."""

from collections.abc import Mapping
from datetime import UTC, datetime, timedelta

from . import results
from ._operations import list_mounts, may_be_mounted, send_unmount
from ._protocol import Call, Duration, Operation, Wait, convert_to_seconds
from .errors import BusyError, InvalidArgumentError, NotFoundError, OutcomeUnknownError, SnapwsError, UnavailableError

_DRAIN_POLL_SECONDS = 0.25


def _set_draining(is_draining: bool, *, is_poll: bool = False) -> Operation[int]:
    response = yield Call("SetDraining", {"draining": is_draining, "isPoll": is_poll}, is_mutation=not is_poll)
    return int(response.get("mountCount", 0))


def drain(*, wait: bool = False) -> Operation[int]:
    """Stop this executor from taking new mounts, and return the number of its mounts.

    With wait, return when none is left, or raise BusyError.
    """
    try:
        mount_count = yield from _set_draining(True)
    except OutcomeUnknownError as error:
        if wait:  # As after any timeout of the wait, the drain stays.
            raise BusyError(f"the executor may be draining, and its mounts are unknown: {error}") from error
        raise
    while wait and mount_count:
        yield Wait(_DRAIN_POLL_SECONDS)
        try:
            mount_count = yield from _set_draining(True, is_poll=True)
        except UnavailableError as error:
            raise BusyError(f"the executor is draining, and last had {mount_count} mount(s): {error}") from error
    return mount_count


def cancel_drain() -> Operation[int]:
    """Make this executor take new mounts again, and return the number of its mounts."""
    return (yield from _set_draining(False))


def cleanup(
    *, older_than: Duration | None = None, labels: Mapping[str, str] | None = None, discard: bool = False
) -> Operation[results.CleanupResult]:
    """Unmount the mounts that have all of labels and are older_than (by default 24 hours, or with labels any age).

    One that is in use, or was mounted or renewed within its TTL, is kept. So is one with unsaved changes
    or an applied commit that no caller knows of, unless discard is set, which needs labels.
    An unmount that gets no reply raises OutcomeUnknownError.
    """
    if discard and not labels:
        raise InvalidArgumentError("a cleanup that discards changes needs labels")
    if older_than is None:
        older_than = timedelta(hours=0 if labels else 24)
    result = results.CleanupResult([], [])
    for info in (yield from list_mounts()):
        age_seconds = (datetime.now(UTC) - info.mounted_time).total_seconds()
        if age_seconds >= convert_to_seconds(older_than) and (labels or {}).items() <= info.labels.items():
            try:
                options = {"mountId": info.mount_id, "discard": discard, "unlessUnreported": not discard}
                if commit := (yield from send_unmount(info.path, options | {"unlessRenewed": True})):
                    result.unreported_commits.append(commit)
                result.unmounted.append(info.path)
            except SnapwsError as error:
                if isinstance(error, NotFoundError) and not (yield from may_be_mounted(info)):
                    continue
                if isinstance(error, OutcomeUnknownError) and not error._is_from_executor:
                    failure = OutcomeUnknownError(f"unmount {str(info.path)!r}: {error}")
                    failure.cleanup_result = result
                    raise failure from error
                result.kept.append(results.KeptMount(info.path, error.code, str(error)))
    return result
