# `create --from-tar` kept a file that a later FIFO replaced

- **Status:** fixed.
- **Found by:** an independent tester (a model).
- **Symptom:** Of a file and a later FIFO or device of the same name, the file was saved, and also listed under `skipped`. In the other order, the saved file was listed too.
- **Cause:** A special member was only added to `skipped`, and took no part in the choice of a name's last member.
- **Fix:** It replaces the earlier member, and a later one replaces it. A hard link to it is skipped too. Its parents are checked and created as for any member.
- **Cost:** A member below a FIFO or a device is refused, as one below a file is.
- **Test:** `TarMembers` and `TarRefusals` of `TestFiles` in `test/nomount`.
