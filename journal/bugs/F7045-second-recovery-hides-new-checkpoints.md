# F7045: second recovery hides new checkpoints

**Found by** a tester of 0.3.0. WRONG file, with a false warning. Two ordinary faults: a machine dies, and later the worker is killed. An actor saves its checkpoint in the usual way: `NamedTemporaryFile`, then `os.replace`. It has no snapshot yet. It is recovered on another machine, and then its worker is killed. From then on `model` stays as it was, for the actor's whole life. Each new checkpoint goes to `.model.upwell-...`, and whoever loads `model` gets the old one. The warning says that it "is another file". Right: `model` is the newest. With a fixed temporary name all is right. A task gets the warning too, and has the name back at its next `os.replace`. The control has only the death.

**Cause.** The shim of `mkstemp` calls `note_temporary` and never `owned.note`, so the file has no maker's mark. `owned.make_room` then takes the first recovery's file for a stranger's.

**Fix.** A temporary file or folder is marked as any other is.

**Test.** `tests/bugs/disks/second_recovery_hides_new_checkpoints.py`.
