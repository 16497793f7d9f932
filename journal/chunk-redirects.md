# Redirecting chunks to their segments

## The problem

Runs that read every file set the p99. A mount that began incomplete read each byte through a [wrapper](wrapper-files.md), a loop device and the device server, and after its download still through the first two.
Later mounts shared that layer.

## The design

An image has each incomplete segment as two devices: its wrapper, and its own sparse file. Chunk indexes name the wrapper. After a write of the segment, the executor changes
one byte in the index of each written chunk, in the file of the mounted image. Only misses then take the long path.

Both values of an index are valid from then on, so nothing waits for a redirect, and the executor may end at any moment.
