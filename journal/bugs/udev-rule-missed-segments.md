# The udev rule missed the loop devices of segments

- **Found by** a model that examined the first release's recorded caveats.
- **Symptom.** With loop devices, `blkid -p` showed the label of a workspace's ext4 image on a device whose `backing_file` was `cache/ID/#291 (deleted)`.
  The packaged rule matched only `*.segment`, so udev would have probed that device (T15). udev itself was not run.
- **Cause.** A segment is created with `O_TMPFILE`, and its descriptor keeps that name after the file is linked. An incomplete segment shows as its ID, and images have no name either.
- **Fix.** The rule matches those three forms too.
- **Cost.** Another program's loop device over an unnamed file in a directory `cache` or `overlay` gets no links either.
- **Test.** `TestUdevRulesCoverEveryLoopDevice` compares the rule's patterns with the devices of a complete and an incomplete mount.
