# A lost chunk failed an on-demand mount that lacked little else

Closed. `TestLostChunkFailsOnlyItsReaderInAViewOfAnySize` covers it.

An on-demand view that lacks under 4 MiB fetches it before it returns. If storage had lost one of those chunks, the mount or rebase failed with `not_found`,
while a view that lacked more succeeded, and failed only the reads of that chunk. So the result depended on the cache's content.

It showed as one failure of `TestWriteOfLostContentIsReadable`, in which a mount writes a copy of a lost 4 MiB file and then rebases onto that file.
The failure's log has only the code, and 150 repetitions did not reproduce it, so this cause is inferred: on a slow machine, the background upload has cached a part of the copy when the rebase begins,
and the rest is below the threshold. A first guess, that another view's download retires the planned segments, did not reproduce it with random delays around those steps.

A view now plans the chunks that storage does not find, whatever their size. A recovery still reports `not_found`, from which it learns that its generation was collected.
