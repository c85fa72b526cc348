"""The debugging mode, in which tasks and actors run on threads of the driver.

`Template`, `Caller`, `TaskContext` and `LocalSession` stand in for their namesakes in `_native`, so that everything
above them (checks, pickling, errors, generators) is what runs on a cluster.
"""
