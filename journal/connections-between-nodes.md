# Which thread has which connection

The event loop must never be held up by a stranger, a handshake or a large blob.

- A separate thread, the door, opens and accepts every TCP connection and hands it over once TLS and the hello are
  done. It keeps at most 512 strangers and drops the oldest, rather than refusing the newest, who may be a peer.
- Two nodes share one connection for messages, so that acknowledgements ride on answers. If both dial at once, both
  then send on the one that the lower address dialed.
- Blobs have blocking connections with a thread at each end. A thread may simply wait for a spill or a read from
  disk, which an event loop could not. They travel unframed, which saves encoding and decoding a copy. At first there
  was one for small blobs and one for large, since a small blob would wait behind all that a socket's buffer held.
  [Flow control](flow-control.md) now keeps that short, and a further connection is opened only for more speed.
- The listener stays open when a node starts a new life, or a late refusal would count against that life.

The first version hung on shutdown in most tests. It posted "stop" to the door and closed the waker before joining
the thread, and closing an eventfd withdraws its pending event from `epoll`.
