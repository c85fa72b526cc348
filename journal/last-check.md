# The last check of the promises

Clients write down what they send and get while five real nodes fail, and a judge that knows nothing of the engine reads that record. [The earlier audits](audits.md) had the same method.
This one also checks the output gate: tasks and actors make files, folders and lines from clocks, draws and other tasks' results, and what is on the disk must be just what they returned.
