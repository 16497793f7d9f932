# A tag blocked the purge of a deleted workspace

- **Status:** fixed, with format version 5.
- **Found by:** an independent tester (a model).
- **Symptom:** After `tag` and `delete`, `delete --purge` was `busy`, `tag --delete` was `not_found`, and at a quota `undelete` was `limit_exceeded`. The tenant could free nothing until the retention ended.
- **Cause:** The purge considers the workspace that was deleted last, and `tag` only live ones.
- **Fix:** `tag --delete` also finds that workspace, so the advice in the purge's error works.
- **Rejected:** Ignoring the tags of a deleted workspace. A purge that is refused today would then erase.
- **Test:** `TestTagOfADeletedWorkspaceCanBeDeletedForItsPurge`.
