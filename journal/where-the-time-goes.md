# Where the time goes at full size

## The question

No trial so far had 800 executors on machines of their own together with workspaces of real size. One machine cannot run that: its processors saturate at 333 small runs a second.
How long does a run's round trip take at that size, how far is that from the hardware's limit, and what fails first beyond it?
