# Who keeps a blob's bytes alive

A blob may be removed while it is lent, being sent, being persisted or being read back, and stored again under the
same ID meanwhile. A table of states and pin counts would need a case for each combination.

Instead only the event loop knows IDs. An ID leads to reference-counted content, and content to a counted buffer and
a counted place on disk. Whoever uses one keeps a count, the last to let go frees it, and a copy of a blob is a second
ID for the same content. Each file's name has a random suffix, so an old file and a new one never collide.

- When the arena is full and pinned, bytes go to private memory and reach clients as chunks. Waiting for room would
  deadlock a `get` of more than the store holds, because its first loans pin the arena until its reply is whole.
- A loan that is not returned is kept until the client's process ends, not its session. A NumPy array outlives
  `shutdown()`, and must not change under its reader.
- Spill files have no names, so a killed node leaves none.
- `offset-allocator` files a hole under the class below its size, and looks in the class above, so a blob would not
  get the hole left by one of the same size. Sizes are rounded up to a class first.
