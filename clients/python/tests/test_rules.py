import pytest

import snapws


def test_update_rules_keeps_the_other_kinds(client, workspace):
    merge = [snapws.MergeRule("*.json", "json")]
    client.update_rules(workspace, atomic=["index/"], merge=merge)
    assert client.update_rules(workspace, exclude=["*.tmp"]) == snapws.PathRules(
        atomic=["index/"], exclude=["*.tmp"], merge=merge
    )
    assert client.update_rules(workspace, merge=[]) == snapws.PathRules(atomic=["index/"], exclude=["*.tmp"])


def test_update_configuration_is_atomic(client, workspace):
    with pytest.raises(snapws.InvalidArgumentError):
        client.update_configuration(workspace, exclude=["*.tmp"], labels={"a=b": "c"})
    assert client.get_rules(workspace).exclude == []
    rules = client.update_configuration(workspace, exclude=["*.tmp"], max_bytes=10, labels={"plan": "pro"})
    assert (rules.exclude, rules.labels) == (["*.tmp"], {"plan": "pro"})


def test_save_and_omit_decide_a_move_to_an_excluded_path(client, workspace):
    client.update_rules(workspace, exclude=["*.bak"])
    with client.mount(workspace) as mount:
        for name in "ab":
            (mount.path / name).write_text(name)
        mount.commit()
        for name in "ab":
            (mount.path / name).rename(mount.path / f"{name}.bak")
        with pytest.raises(snapws.InvalidArgumentError, match="--save"):
            mount.commit()
        result = mount.commit(save=["a.bak"], omit=["b.bak"])
    assert [skipped.path for skipped in result.skipped] == ["b.bak"]


def test_deletions_decides_the_source_of_a_dropped_move(client, workspace):
    client.run(workspace, lambda other: (other.path / "draft").write_text("confirmed"))
    with client.mount(workspace) as mount:
        (mount.path / "draft").rename(mount.path / "final")
        client.run(workspace, lambda other: (other.path / "final").write_text("stub"))
        with pytest.raises(snapws.ConflictError, match="--deletions"):
            mount.rebase(theirs=["."])
        with pytest.raises(snapws.InvalidArgumentError):
            mount.rebase(theirs=["."], deletions="undo")
        mount.rebase(theirs=["."], deletions="restore")
        assert (mount.path / "draft").read_text() == "confirmed"
