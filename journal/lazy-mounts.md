# Lazy or complete mounts

A cold complete mount waits for every byte, while 90% of runs read at most 100 files. A lazy mount returns after the manifest, but its reads go
through FUSE and depend on the daemon.

`go test ./test/fanout -run - -bench ColdMount -benchtime 3x`: 80,000 files, 2 GB (1.34 GB compressed, replicated packs). All nodes ran on one idle
8-core EPYC virtual machine, over loopback. Means of three, in seconds from the start of the mount.

| source | mount | returns | + 100 scattered files | + all files, 8 threads | executor CPU, all files | fetched, all files |
| --- | --- | --- | --- | --- | --- | --- |
| storage | complete | 2.1 | 2.1 | 3.1 | 7.9 | 1.00x |
| storage | lazy | 0.45 | 1.8 | 8.3 | 25 | 1.08x |
| peer | complete | 4.1-4.6 | 4.6 | 6.4 | 9.8 | 1.00x |
| peer | lazy | 0.51 | 1.6 | 11.4 | 30 | 1.19x |

On a network this fast, lazy gains little for a sparse read and loses 2.7 times on a full one. The 100 reads cost 11 to 14 ms each, since the background
download fills the same processors; giving way to reads was not tried. The gain should grow as the link slows, because a complete mount takes size / bandwidth.
Complete stays the default: it also survives the daemon.

A peer is slower than storage here because it compresses what storage has stored compressed, on the same 8 cores.

## Choices

- A read shares the download's own list. A miss requests 64 KiB from its position, and reading into a window requests the next one, up to 8 MiB. Path order covers both
  the rest of a file and its neighbours: in a test, 1,000 small files read in order take under 10 requests. The storage readers skip what a window has requested. A peer's
  stream cannot, which is the 1.19x.
- Space is reserved for the whole workspace at mount time, so that `no_space` comes before the run starts, and not as `EIO` in the middle of it.
- Writing the manifest to the cache concurrently with planning the download took the mount from 0.55 to 0.45 s (storage) and from 0.70 to 0.51 s (peer). Other changes landed between the two builds.
