# Several files in one commit without a mount

## Problem

`put` saved one file, so a back end could not change two files together. It also switched the workspace's merge rules off, so it conflicted where a run would merge.

## Design

`CommitFiles` applies its changes to the base's manifest in memory, and passes that tree to the commit of a mount, in a state that stores nothing. Merges, atomic groups,
preconditions and request IDs therefore have one implementation. `Put` stays in the protocol for older peers, and the server converts it.

| question | choice | rejected |
| --- | --- | --- |
| the request | One client stream, in which a message starts each file. | A unary call bounds a commit by the size of one message, and a gateway would hold all of it in memory. |
| two changes of one path | They apply in order, as in a mount. That lets a request replace a symbolic link. | Refusing them needs a second rule for a path below a deleted tree. |
| a file that equals the base | It is a precondition, unless a merge mode covers it. | Ignoring it reports success for content that the workspace no longer has. |
| a request that changes nothing | Storage judges its preconditions in a command that cannot be accepted. | A read of the head covers no glob, and records no request ID. |

## A merge changes what the caller has

A mount remembers which of its files differ from the saved ones. A caller without a mount has only the new generation's number. If it edits its own copy again with that
number as the base, it silently reverts the lines that the merge brought in. So the result lists `merged_paths`. A replay does not know what was merged, and lists each file that could have been.

## Cost

`BenchmarkCommitFiles`, with files of 1 KB, in three runs on a 32-core VM at a load average of 200 to 300. One file took 44, 101 and 48 ms, and 45, 80 and 54 ms in release 53cc2b5.
Three files took 30, 77 and 50 ms, and 1,000 took 346, 248 and 227 ms.
