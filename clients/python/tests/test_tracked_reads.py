import pytest

import snapws


def test_stale_read_refuses_check_and_commit(client: snapws.Client, workspace: str) -> None:
    client.run(workspace, lambda other: (other.path / "limit").write_text("500"))
    with client.mount(workspace, track_reads=["limit"]) as mount:
        assert mount.info.read_tracking
        (mount.path / "refund").write_text((mount.path / "limit").read_text())
        assert mount.check() == 2
        client.run(workspace, lambda other: (other.path / "limit").write_text("50"))
        for call in (mount.check, mount.commit):
            with pytest.raises(snapws.ConflictError) as raised:
                call()
            assert [conflict.path for conflict in raised.value.conflicts] == ["limit"]
        assert mount.commit(accept_stale_reads=True).generation == 4


def test_set_rules_keeps_track_reads(client: snapws.Client, workspace: str) -> None:
    rules = client.update_configuration(workspace, track_reads=["policy/"])
    assert client.set_rules(workspace, rules).track_reads == ["policy/"]
    assert client.update_configuration(workspace, track_reads=[]).track_reads == []
