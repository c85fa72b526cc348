# Python's own tests, inside a worker

96 modules of CPython 3.11.7's tests ran in plain Python, in a task and in an actor, at `5b4d25da`. Each had a new private node, in a network namespace with only loopback. That installation lacks the tests of `concurrent.futures`, so 3.10's were used. Of the ways to start a process, only `fork` was tested.

Of 27,442 outcomes in workers, 68 differed from plain Python's, in 36 tests. An earlier run found 138 of 26,121. Its list was not kept, so the two cannot be matched. The whole run was not repeated after the mends. A cause is from the test's name and its error, unless it was mended.

| Tests | What differs | Result |
|---|---|---|
| `signal`: 1 | SIGINT by `pidfd_send_signal` ended the worker | Mended: [R1709](bugs/R1709-own-interrupt-ends-the-worker.md) |
| `importlib`: 1 | A loader whose path is no string raised `TypeError` | Mended |
| `subprocess`: 2 | `Popen` with no command raised `KeyError` | Mended |
| `multiprocessing`: 1 | A child's SIGINT ended the worker, as any from outside does | Mended: [R2454](bugs/R2454-childs-interrupt-ends-the-worker.md) |
| `asyncio`: 3; `threading`: 1 | A worker's own interrupt always raises `KeyboardInterrupt` at once. `asyncio.run` does not cancel its main task first | Left |
| `inspect`: 2 | `getsource` gives the kept source, and not the file | Intended |
| `traceback`: 4; `import`: 1; `asyncio`: 1; `thread`: 1 | The engine's frames are left out or show, and two reports of one error compare unequal | Left |
| `inspect`: 1; `os`: 1 | `getfullargspec` refuses a shim, and a `DirEntry` can be pickled | Left |
| `io`: 1; `os`: 1 | No `ResourceWarning` | Left |
| `concurrent.futures`: 2 | `as_completed` lets go of a future later. A small program kept none | Left |
| `random`: 4; `asyncio`: 2; `tempfile`: 1 | A mock is passed by, or is taken for the real thing | Left |
| `importlib`: 1; `gc`: 1; `multiprocessing`: 1 | Private counts and checks. The first waits for the engine's threads to end | Left |
| `multiprocessing`: 1 | It failed only in plain Python | |
| `socket`: 1 | A test of VSOCK hung in the actor | Not looked into. Leave it out, since a network namespace does not confine VSOCK |
