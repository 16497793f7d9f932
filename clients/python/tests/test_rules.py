import snapws


def test_update_rules_keeps_the_other_kinds(client, workspace):
    merge = [snapws.MergeRule("*.json", "json")]
    client.update_rules(workspace, atomic=["index/"], merge=merge)
    assert client.update_rules(workspace, exclude=["*.tmp"]) == snapws.PathRules(
        atomic=["index/"], exclude=["*.tmp"], merge=merge
    )
    assert client.update_rules(workspace, merge=[]) == snapws.PathRules(atomic=["index/"], exclude=["*.tmp"])
