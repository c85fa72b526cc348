# K943: a task's connection to itself was reset

**How it showed.** A task ran a gRPC server and called it. After its worker was killed, the next call raised `UNAVAILABLE`, in eight runs of ten. On `af1d8923` it was exact, in one.

**Found by** running [the workloads](../library-workloads.md) that had been right again, as `GrpcAdder-task-storm`.

**Cause.** A job that has served a client goes on from a cut, which holds no TCP connection. One from the process to itself counted as a client's.

**Fix.** It no longer does, so the task is replayed and connects again. It was then right in ten runs of ten. A job that must go on from a cut for another reason would still lose such a connection.

**Test.** `tests/bugs/network/task_calls_its_own_grpc_server.py`.
