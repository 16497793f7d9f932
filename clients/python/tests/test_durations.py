"""Each duration is a timedelta or seconds."""

from datetime import timedelta

import pytest

import snapws


def test_cleanup_accepts_seconds(client, workspace):
    mount = client.mount(workspace)
    assert client.cleanup(older_than=3600).unmounted == []
    assert client.cleanup(older_than=0).unmounted == [mount.path]


def test_timeout_accepts_a_timedelta(socket):
    client = snapws.Client(socket, timeout=timedelta(days=1))
    assert client.list_mounts() == []
    with pytest.raises(snapws.UnavailableError, match="timeout expired"):
        client.with_timeout(timedelta(0)).list_mounts()
