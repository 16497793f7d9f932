# Copying chunks between cached workspaces

Projects with equal dependencies share most of their bytes, and an executor fetched them once for each workspace.

| option | verdict |
| --- | --- |
| Segments that several workspaces use | Not built. Eviction and purges would need reference counts. |
| An index of every cached chunk | Not built. It would stay in memory for workspaces that are unloaded. |
| Looking up each chunk in another workspace's index | Not built. That index also has the chunks of its forks, which may belong to other tenants. |
| **Searching the newest manifests of four recent workspaces, and copying** | Chosen. |

With 40,000 equal files and 1 GB, in [alternating runs](earlier-figures.md#cold-runs), the links carried 0.8% of the bytes, and a cold full read took 2.30 s instead of the same build's 2.95.
The read is bound by the processor, so the gain is mostly in traffic.

The download starts after the search, which may load four workspaces. That delay was not measured for sources that have nothing in common. Reads of missing content do not wait for it.
Names are only in memory, so a workspace is a source again once it has been opened after a restart.

The sources have since been chosen [by a sample of the download](bulk-transfer.md#sources-in-the-same-cache).
