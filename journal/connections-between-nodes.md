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

## The provider that rustls has deprecated

rustls has deprecated its provider on `ring`, for one reason: it has no post-quantum key exchange. `aws-lc-rs` was tried in its place. That takes only the features `aws_lc_rs` and `prefer-post-quantum`, and the same names under another crate.

| | `ring` | `aws-lc-rs` |
|---|---|---|
| Processor time for `init`, five runs each on a busy machine | 16 to 24 ms | 43 to 63 ms |
| The library, which every image holds | 20.8 MB | 23.4 MB |

Other changes lay between the two builds in each row, so both differences are upper bounds. The time is probably its own gathering of entropy, which `AWS_LC_SYS_NO_JITTER_ENTROPY` leaves out. That build was not timed.
The link's tests passed with it. In one of about 120 other tests a new cluster never answered its first call, for a reason that was not found, and the portable wheel was not built. So `ring` stays for now.
