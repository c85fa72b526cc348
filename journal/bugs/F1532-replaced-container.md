# F1532: a container that replaced another was taken to have its disk

**How it showed.** Work went on in a new pod of the same name, and silently lacked its own files.

**Found by** the tester of the operator's tools.

**Cause.** An overlay may show the ID of the disk beneath it, and a StatefulSet keeps the host's name.

**Fix.** An overlay is also known by the birth of its root.

**Test.** `deployment/replaced_pod_forgets_own_files.py`.

**Left.** Volumes that are cloned from one image have one ID, as has a virtual machine that is made again under its old name. That was not run.
