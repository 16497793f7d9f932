import asyncio
import contextlib
import socket as sockets
import time
from datetime import UTC, datetime

import pytest
from generations import get_base

import snapws
from snapws import _protocol


class TimeLimitError(Exception):
    pass


@pytest.fixture
def fail_next_reply(monkeypatch):
    """Return a function that makes the next call of a method raise an error, once the executor has answered it."""
    run_exchange, errors = _protocol._Exchange.run, {}

    def run(exchange):
        if (error := errors.pop(exchange._call.method, None)) is None:
            return (yield from run_exchange(exchange))
        with contextlib.suppress(snapws.SnapwsError):
            yield from run_exchange(exchange)
        raise error

    monkeypatch.setattr(_protocol._Exchange, "run", run)
    return errors.__setitem__


def write_output(mount):
    (mount.path / "output").write_text("ours")


def change_file(client, workspace, name):
    client.run(workspace, lambda mount: (mount.path / name).write_text(mount.mount_id))


def test_unknown_outcome_is_not_retryable():
    assert not snapws.OutcomeUnknownError.retryable


@pytest.mark.parametrize("is_async", [False, True])
def test_with_block_keeps_an_unknown_outcome(socket, client, workspace, fail_next_reply, is_async):
    def commit_in_block():
        with client.mount(workspace) as mount:
            write_output(mount)
            mount.commit()

    async def commit_in_async_block():
        async with snapws.AsyncClient(socket).mount(workspace) as mount:
            write_output(mount)
            await mount.commit()

    fail_next_reply("Commit", snapws.OutcomeUnknownError("no reply"))
    with pytest.raises(snapws.OutcomeUnknownError) as failure:
        asyncio.run(commit_in_async_block()) if is_async else commit_in_block()
    assert client.unmount(failure.value.kept_path) == snapws.UnreportedCommit(True, "", workspace, 2, False)


def test_refusal_stays_until_it_is_received(client, workspace, fail_next_reply):
    mount = client.mount(workspace)
    write_output(mount)
    change_file(client, workspace, "input")
    fail_next_reply("Commit", snapws.OutcomeUnknownError("no reply"))
    with pytest.raises(snapws.OutcomeUnknownError):
        mount.commit(require_unchanged=["input"])
    with pytest.raises(snapws.ConflictError):
        mount.commit()
    assert mount.commit().changed


@pytest.mark.parametrize("method", ["Commit", "AcknowledgeCommit"])
def test_exception_during_the_commit_of_a_run_names_its_generation(client, workspace, fail_next_reply, method):
    fail_next_reply(method, TimeLimitError())
    with pytest.raises(TimeLimitError) as failure:
        client.run(workspace, write_output)
    assert (failure.value.committed_generation, client.list_mounts()) == (2, [])


def test_failed_rerun_without_changes_keeps_the_first_execution(client, workspace):
    paths = []

    def work(mount):
        paths.append(mount.path)
        if len(paths) == 2:
            open_files.enter_context((mount.path / "output").open())
            raise TimeLimitError
        change_file(client, workspace, "output")
        write_output(mount)

    with contextlib.ExitStack() as open_files, pytest.raises(TimeLimitError) as failure:
        client.run(workspace, work, retries=1)
    assert (failure.value.kept_path / "output").read_text() == "ours"
    assert any(str(paths[1]) in note for note in failure.value.__notes__)


def test_successful_run_names_every_remaining_mount(client, workspace):
    paths = []

    def write_with_one_conflict(mount):
        paths.append(mount.path)
        if len(paths) == 1:
            change_file(client, workspace, "output")
        write_output(mount)

    def refuse_unmount(exchange):
        if exchange._call.method == "Unmount" and len(paths) == 2:
            raise snapws.UnavailableError("injected failure of Unmount")
        return (yield from run_exchange(exchange))

    run_exchange = _protocol._Exchange.run
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(_protocol._Exchange, "run", refuse_unmount)
        result = client.run(workspace, write_with_one_conflict, retries=1)
    assert (result.generation, result.kept_path, result.left_paths) == (3, paths[1], paths[:1])
    assert {mount.path for mount in client.list_mounts()} == set(paths)


def test_rerun_keeps_the_preconditions_of_an_iterator(client, workspace):
    def work(mount):
        write_output(mount)
        change_file(client, workspace, "input" if mount.generation == 1 else "second-input")

    with pytest.raises(snapws.ConflictError):
        client.run(workspace, work, retries=1, commit={"require_unchanged": iter(["input", "second-input"])})


def test_run_names_a_mount_whose_reply_was_lost(client, workspace, fail_next_reply):
    for method in ("Mount", "CancelMount", "Unmount"):
        fail_next_reply(method, snapws.OutcomeUnknownError("no reply"))
    with pytest.raises(snapws.UnavailableError) as failure:
        client.run(workspace, write_output)
    assert failure.value.kept_path


def test_cleanup_raises_after_a_lost_reply(client, workspace, fail_next_reply):
    labels = {"run": workspace}
    mount = client.mount(workspace, labels=labels)
    lost_reply = snapws.OutcomeUnknownError("no reply")
    fail_next_reply("Unmount", lost_reply)
    with pytest.raises(snapws.OutcomeUnknownError) as failure:
        client.cleanup(labels=labels)
    assert str(mount.path) in str(failure.value)
    assert failure.value.cleanup_result == snapws.CleanupResult([], [])


def test_cleanup_keeps_a_mount_with_an_unreported_commit(client, workspace, fail_next_reply):
    labels = {"run": workspace}
    mount = client.mount(workspace, labels=labels)
    write_output(mount)
    fail_next_reply("Commit", snapws.OutcomeUnknownError("no reply"))
    with pytest.raises(snapws.OutcomeUnknownError):
        mount.commit()
    assert [kept.code for kept in client.cleanup(labels=labels).kept] == ["outcome_unknown"]


def test_run_outlives_a_change_of_the_working_directory(client, workspace, tmp_path, monkeypatch):
    def work(mount):
        write_output(mount)
        monkeypatch.chdir("/")
        raise TimeLimitError

    monkeypatch.chdir(tmp_path)
    with pytest.raises(TimeLimitError) as failure:
        client.run(workspace, work, scratch_directory="scratch")
    assert (failure.value.kept_path / "output").exists()


def test_with_block_reports_a_mount_whose_directory_is_gone(client, workspace, fail_next_reply):
    fail_next_reply("Unmount", snapws.NotFoundError("the mount was moved"))
    with pytest.raises(snapws.NotFoundError) as failure, client.mount(workspace) as mount:
        write_output(mount)
    assert failure.value.kept_path == mount.path


def test_refusal_is_raised_although_its_acknowledgement_fails(client, workspace, fail_next_reply):
    mount = client.mount(workspace)
    write_output(mount)
    change_file(client, workspace, "output")
    fail_next_reply("AcknowledgeCommit", snapws.UnavailableError("no reply"))
    for _ in range(2):
        with pytest.raises(snapws.ConflictError):
            mount.commit()


def test_inherited_precondition_outlasts_a_lost_reply_to_the_acknowledgement(client, workspace, fail_next_reply):
    mount = client.mount(workspace)
    write_output(mount)
    change_file(client, workspace, "input")
    fail_next_reply("Commit", snapws.OutcomeUnknownError("no reply"))
    with pytest.raises(snapws.OutcomeUnknownError):
        mount.commit(require_unchanged=["input"])
    fail_next_reply("AcknowledgeCommit", snapws.OutcomeUnknownError("no reply"))
    with pytest.raises(snapws.ConflictError):
        mount.commit()
    assert mount.commit().changed


def drop_request(exchange, run_exchange=_protocol._Exchange.run):
    """Replace _Exchange.run for an executor that dies after it has answered BeginCommit."""
    if exchange._call.method != "BeginCommit":
        raise snapws.OutcomeUnknownError("no reply")
    return (yield from run_exchange(exchange))


def test_commit_that_is_not_stored_is_unavailable(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with sockets.socket(sockets.AF_UNIX) as listener:
        listener.bind("socket")
        listener.listen()
        with pytest.raises(snapws.UnavailableError):
            snapws.Client("socket", timeout=0.2).commit("mount", require_head=True)


def test_abort_commit_permits_a_rebase(client, workspace, monkeypatch):
    mount = client.mount(workspace)
    write_output(mount)
    change_file(client, workspace, "input")
    with monkeypatch.context() as patch:
        patch.setattr(_protocol._Exchange, "run", drop_request)
        with pytest.raises(snapws.OutcomeUnknownError):
            mount.commit(request_id="job", require_head=True)
    with pytest.raises(snapws.InvalidArgumentError, match="--abort"):
        mount.rebase()
    assert mount.abort_commit() == snapws.AbortResult(True, "job")
    mount.rebase()
    assert mount.commit(request_id="job", require_head=True).changed


def test_unreported_result_does_not_discard_a_later_request(client, workspace, monkeypatch, fail_next_reply):
    mount = client.mount(workspace)
    write_output(mount)
    fail_next_reply("Commit", snapws.OutcomeUnknownError("no reply"))
    with pytest.raises(snapws.OutcomeUnknownError):
        mount.commit(require_unchanged=["input"])
    (mount.path / "later").write_text("1\n")
    change_file(client, workspace, "input")
    with monkeypatch.context() as patch:
        patch.setattr(_protocol._Exchange, "run", drop_request)
        with pytest.raises(snapws.OutcomeUnknownError):
            mount.commit(require_unchanged=["input"])
    with pytest.raises(snapws.ConflictError):
        mount.commit()


def test_conditions_are_stored_after_other_lost_calls(client, workspace, monkeypatch):
    mount = client.mount(workspace)
    write_output(mount)
    requests = [{"message": f"{index:01000}"} for index in range(2)]
    requests.append({"message": "m" * 1000, "merge": "union"})
    requests.append({"request_id": "job", "require_unchanged": [f"input-{index}" for index in range(130)]})
    with monkeypatch.context() as patch:
        patch.setattr(_protocol._Exchange, "run", drop_request)
        for request in requests:
            with pytest.raises(snapws.OutcomeUnknownError):
                mount.commit(**request)
    assert mount.commit().changed
    assert client.read_log(workspace)[0].request_id == "job"


@pytest.mark.parametrize(("merge", "message"), [("union", ""), (None, "Append"), (None, ""), (None, "é" * 512)])
def test_plain_commit_has_the_options_of_a_lost_call(client, workspace, monkeypatch, merge, message):
    client.put(workspace, "output", b"base\n", **get_base(client, workspace, 1))
    mount = client.mount(workspace)
    (mount.path / "output").write_text("base\nours\n")
    if merge:
        client.put(workspace, "output", b"base\ntheirs\n", **get_base(client, workspace, 2))
    with monkeypatch.context() as patch:
        patch.setattr(_protocol._Exchange, "run", drop_request)
        with pytest.raises(snapws.OutcomeUnknownError):
            mount.commit(message, merge=merge)
    assert mount.commit().changed
    assert client.read_log(workspace)[0].message == message


def test_plain_commit_has_the_long_message_of_a_lost_call(client, workspace, monkeypatch):
    mount = client.mount(workspace)
    (mount.path / "output").write_text("ours\n")
    with monkeypatch.context() as patch:
        patch.setattr(_protocol._Exchange, "run", drop_request)
        with pytest.raises(snapws.OutcomeUnknownError):
            mount.commit("é" * 513, request_id="job")
    assert mount.commit().changed
    assert client.read_log(workspace)[0].message == "é" * 513
    assert client.read_log(workspace)[0].request_id == "job"


@pytest.mark.parametrize("commit", [{}, {"request_id": "resumed"}])
def test_resumed_run_does_not_take_an_earlier_answer_for_its_own(client, workspace, fail_next_reply, commit):
    mount = client.mount(workspace)
    fail_next_reply("Commit", snapws.OutcomeUnknownError("no reply"))
    with pytest.raises(snapws.OutcomeUnknownError):
        mount.commit(to_fork=f"{workspace}-fork")
    result = client.run(workspace, write_output, mount={"checkpoint": mount.checkpoint().checkpoint}, commit=commit)
    assert (result.generation, result.kept_path) == (2, None)


def test_keyed_run_does_not_save_a_replayed_step(client, workspace):
    def commit_step(mount):
        (mount.path / "output").write_text(mount.mount_id)
        client.commit(mount.path, request_id="step")

    first = client.run(workspace, commit_step)
    with pytest.raises(snapws.AlreadyExistsError):
        client.run(workspace, commit_step, commit={"request_id": "job", "replayed_changes": "refuse"})
    result = client.run(workspace, commit_step, commit={"request_id": "job"})
    assert (result.changed, result.generation) == (False, first.generation)


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize(
    ("options", "expected_error"),
    [({"require_unchanged": ["input"]}, snapws.ConflictError), ({"to_fork": "fork"}, snapws.InvalidArgumentError)],
)
def test_plain_commit_after_a_lost_call(socket, client, workspace, monkeypatch, is_async, options, expected_error):
    mount = client.mount(workspace)
    write_output(mount)
    change_file(client, workspace, "input")
    async_client = snapws.AsyncClient(socket)
    with monkeypatch.context() as patch:
        patch.setattr(_protocol._Exchange, "run", drop_request)
        with pytest.raises(snapws.OutcomeUnknownError):
            asyncio.run(async_client.commit(mount.path, **options)) if is_async else mount.commit(**options)
    with pytest.raises(expected_error):
        mount.commit()
    assert mount.commit().skipped == []


def test_result_is_not_reported_again_after_a_lost_acknowledgement(client, workspace, monkeypatch):
    run_exchange, dropped = _protocol._Exchange.run, []

    def drop_acknowledgement(exchange):
        if exchange._call.method == "AcknowledgeCommit" and exchange._call.message not in dropped:
            dropped.append(exchange._call.message)
            raise snapws.UnavailableError("no reply")
        return (yield from run_exchange(exchange))

    monkeypatch.setattr(_protocol._Exchange, "run", drop_acknowledgement)
    with client.mount(workspace) as mount:
        write_output(mount)
        mount.commit(to_fork=f"{workspace}-fork")
        assert mount.commit().workspace == workspace


def test_mount_does_not_wait_for_the_cleanup_of_a_paused_executor(tmp_path, monkeypatch):
    monkeypatch.setattr(_protocol, "_CLEANUP_SECONDS", 120.0)
    monkeypatch.chdir(tmp_path)
    with sockets.socket(sockets.AF_UNIX) as listener:
        listener.bind("socket")
        listener.listen()
        start = time.monotonic()
        with pytest.raises((snapws.OutcomeUnknownError, snapws.UnavailableError)):
            snapws.Client("socket", timeout=0.5).mount("ws", "mount")
    assert time.monotonic() - start < _protocol._CLEANUP_SECONDS


def test_unanswered_renewal_or_drain_has_an_unknown_outcome(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def time_out(exchange):
        exchange._is_sent = True
        raise exchange._describe_lost_reply("the timeout expired")
        yield

    monkeypatch.setattr(_protocol._Exchange, "run", time_out)
    client = snapws.Client("socket")
    for call in (lambda: client.renew("mount", ttl=1), client.drain, client.cancel_drain):
        with pytest.raises(snapws.OutcomeUnknownError):
            call()


def test_error_has_the_expiry_of_a_mount_whose_ttl_is_not_removed(client, workspace, monkeypatch):
    run_exchange = _protocol._Exchange.run

    def drop_ttl_removal(exchange):
        if exchange._call.method == "Renew" and exchange._call.is_mutation:
            raise snapws.UnavailableError("no executor")
        return (yield from run_exchange(exchange))

    monkeypatch.setattr(_protocol._Exchange, "run", drop_ttl_removal)
    with pytest.raises(snapws.UncommittedChangesError) as failure, client.mount(workspace, ttl=600) as mount:
        write_output(mount)
    (kept,) = client.list_mounts()
    assert (failure.value.kept_path, failure.value.kept_until) == (kept.path, kept.mounted_time + kept.ttl)


@pytest.mark.parametrize("is_run", [False, True])
def test_cancellation_does_not_wait_for_a_silent_executor(client, socket, workspace, tmp_path, monkeypatch, is_run):
    monkeypatch.setattr(_protocol, "_CLEANUP_SECONDS", 120.0)
    monkeypatch.chdir(tmp_path)
    link = tmp_path / "executor"
    link.symlink_to(socket)
    async_client = snapws.AsyncClient(link)

    async def silence_and_cancel(_mount):
        link.unlink()
        link.symlink_to("silent")
        asyncio.current_task().cancel()
        await asyncio.Event().wait()

    async def cancel_in_block():
        async with async_client.mount(workspace) as mount:
            await silence_and_cancel(mount)

    async def get_cancellation():
        with pytest.raises(asyncio.CancelledError) as failure:
            await (async_client.run(workspace, silence_and_cancel) if is_run else cancel_in_block())
        return failure.value

    with sockets.socket(sockets.AF_UNIX) as listener:
        listener.bind("silent")
        listener.listen()
        start = time.monotonic()
        cancellation = asyncio.run(get_cancellation())
    assert time.monotonic() - start < _protocol._CLEANUP_SECONDS
    assert cancellation.kept_path in [mount.path for mount in client.list_mounts()]


@pytest.mark.parametrize("is_renewal_answered", [False, True])
def test_run_promises_no_mount_whose_unmount_is_pending(client, workspace, monkeypatch, is_renewal_answered):
    run_exchange, failures = _protocol._Exchange.run, {}

    def run(exchange):
        if error := failures.pop(exchange._call.method, None):
            raise error  # The request is still in transit.
        return (yield from run_exchange(exchange))

    def fail_work(_):
        failures["Unmount"] = snapws.OutcomeUnknownError("no reply")
        if not is_renewal_answered:
            failures["Renew"] = snapws.UnavailableError("no reply")
        raise TimeLimitError

    monkeypatch.setattr(_protocol._Exchange, "run", run)
    with pytest.raises(TimeLimitError) as failure:
        client.run(workspace, fail_work)
    if is_renewal_answered:
        assert (getattr(failure.value, "kept_path", None), client.list_mounts()) == (None, [])
    else:
        assert failure.value.kept_until <= datetime.now(UTC)
