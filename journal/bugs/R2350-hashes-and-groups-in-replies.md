# R2350: a reply with `hash(int)`, nested sets of classes or `os.getpgid` killed its actor

**Found by** a tester, who had seen each once.

**Cause.** Built-in classes are hashed by their addresses. That was noticed only in a walk through a set, and only one tuple deep. The process group was listed as harmless.

**Fix.** The user's `hash` is noticed as such a walk is, and both look through four levels of tuples and frozen sets. To ask for a process group or a session is an unrecorded operation. To record it was rejected, since a replay would then signal a group that may be a stranger's.

**Test.** `identity/replies_rest_on_hashes_and_groups.py`.

**Cost.** A look at the object's type for each `hash`, and a snapshot after each question about a group. Not measured.
