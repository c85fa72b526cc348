# Fuzzing the decoders, and a look from outside

[The last section](#the-targets) has the targets and the counts.

## Choices

**Checksums are forged, not switched off.** A fuzzer never guesses one. A build that skipped the check would not be the
code that ships, so the `log` target gives each frame its length and checksum itself. A real log is then a seed as it stands.

**A second target judges what is read.** Nobody knows what a forged log ought to say. So `damage` has a real primary write
one, tears or spoils it, and compares. It is the slowest target, at 2,000 to 4,000 inputs a second.

**The targets are a library in the workspace.** A separate crate, as `cargo fuzz init` makes, would have its own lock file
and a second build of the core. This way `make test` runs the seeds, and fails if most of a target's are refused, as they
would be if the log's header changed and the forger did not.

**Licences are checked by a script.** `cargo deny` agrees with it, but takes minutes to install, knows nothing of Python and
writes no notices. It is used for advisories, apart from `make test`, whose verdict should not change with a database.

## What the fuzzer found

Each within 400,000 inputs, and each now in `fuzz/regressions`. None could be reached without the key or the disk, and none
gave a wrong answer.

| Input | What happened | Now |
|---|---|---|
| A view that claims very many members | Whoever decoded it aborted, asking for 6 PB. `imbl` reserves what a map claims, and postcard bounds that for sequences only | Decoded as a sequence |
| A log entry that skips an index, under a right checksum | The node panicked at every start | It is damage |
| A file named `4294967295.wal` | The next segment's number overflowed | It is not ours |
| A worker overwrites its tray's counts | The tray gave bytes without end | Its session ends |
| A stripe out of none | A division by zero, which only a check in the caller kept from a real node | The header is refused |

## Planted bugs

Each was planted by hand, and sought from the seeds alone, once. The counts include the seeds.

| Bug | Target | Inputs until found |
|---|---|---|
| A payload's parts are not checked against its end | `payload` | 8 |
| A frame's length is not checked against its file | `log` | 476 |
| Damage in the last segment is taken for a torn write | `damage` | 669 |
| A view's members are reserved as claimed, again | `wire` | 19,365 |
| A full buffer loses its last byte when it is moved | `frames` | 2,436,231 |

## What reading found

The listeners, the dashboard, keys and file modes were read as a stranger or another local user would.

- **A stranger could have every node on Kubernetes killed.** The HTTP server refused connections beyond 64, so that many idle
  ones kept out the liveness probe. Now a new one pushes out the oldest, as on the node's own port. A true flood still wins.
  Guarded by `idle_connections_cannot_keep_a_probe_out`.
- **Another user could prepare a cluster's folder**, in `/tmp` for instance, with a key that they knew. `up` checked whose a
  folder was only when it was empty, and not at all for root. Now every command that opens a local cluster refuses a foreign
  one. Guarded by `test_a_folder_that_another_user_has_prepared_is_neither_started_nor_used`.
- **Not fixed.** `upwell dashboard` hands its link to the browser on a command line, where other local users can read the
  token, unless it is given `--no-open`. `upwell node`, run as root, accepts a folder that another user owns.

## Requests and letters, applied to nodes

The first targets only decoded. After [one made-up ID had stopped a node](panics.md), we wanted one that acts on what it decodes.
Mutated bytes seldom decode, and hardly ever name a task that exists. Deriving `Arbitrary` would have put a dependency and an
attribute on every type of the protocol, private ones included. Instead `fuzz/src/generate.rs` poses as a decoder, and so makes
any type that can be decoded, with IDs drawn from those that clients have used. A new request is fuzzed without being listed.

The checks of requests had just been written, by reading the code, and we thought that they were nearly complete. Of the first 5,352
random inputs that ran once the first finding was mended, 506 made a shard panic. These were the causes:

| Finding | Cure |
|---|---|
| A driver that says `Retire` makes its node loop for ever, and take all of the machine's memory | Refused |
| Two open reads with one number make the node spin | Refused |
| A withdrawn constructor answers its name's claim a second time, which frees a value that is still held | Refused |
| A checkpoint covers a step that has not finished | Refused |
| A kept child is said to have begun, but lacks an argument | Refused |
| An ID is used again while letters to its old actor are still being forwarded | Refused |
| A crash is recorded against a task that has already failed | It is not recorded |
| Six sums of a client's own numbers overflow | They wrap, saturate or are bounded |
| A letter's task has four billion results, and failing it asks for 412 GB | The shard panics first |
| A letter's actor claims more steps than it has, and the node counts through them | The range is bounded |

Catching panics would not have helped with four of them, since a loop and a failed allocation are no panic. We know of no way to
cause any of these through the Python API. `Tables::check_invariants` saw the freed value in 220 inputs, and the tables' own
assertion in 34. The simulator now runs it before every record too.

Counting the kinds of record showed that 2,000 random inputs had reached no hotline and no bundle. So half of the inputs now begin
with a well-behaved scene, and 500 of them open about 250 hotlines. A restored actor's long replay, a lost blob and a lost shard
are still out of this fuzzer's reach, and are left to the simulator.

libFuzzer then ran `requests` for 131,000 inputs without the scenes and found nothing. A later `make fuzz` found one thing with each
target, both after about 26,000 inputs: the sixth overflow, and four billion results in a place that our first check of letters had
not looked in. That check now stands where the results are counted out. No run has been long enough for coverage to stop growing.

## The targets

No input may cause a panic, take ten seconds, overflow a stack of 256 KiB, or take more memory than 4 MiB and 1 KiB for
each of its bytes. Whatever decodes must also encode and decode to the same. `make test` runs some of the seeds, and the
inputs in `fuzz/regressions`. Copy there whatever the fuzzer leaves in `build/fuzz/found`.

| Target | Its input | Inputs | Edges | Seconds |
|---|---|--:|--:|--:|
| `wire` | A frame of any kind: hellos, nodes' messages with the Raft entries, records and letters in them, requests, replies | 10,000,000 | 11,247 | 355 |
| `log` | A write-ahead log whose checksums are forged, down to its records and snapshots | 10,000,000 | 7,468 | 752 |
| `records` | Records, snapshots, letters and shelved jobs | 10,000,000 | 7,324 | 583 |
| `damage` | A real log that is torn, cut or flipped. It must give a prefix with all that was saved, or be refused. Only a cut through its last file may shorten it unnoticed | 1,000,000 | 1,816 | 520 |
| `voter` | The coordinator's file, with a forged checksum and without | 10,000,000 | 1,670 | 357 |
| `frames` | A stream, cut anywhere, which must give the same frames | 10,000,000 | 143 | 277 |
| `blob` | The header before a blob on the wire | 10,000,000 | 62 | 87 |
| `payload` | A value's layout, and the digest of its pickle | 10,000,000 | 520 | 498 |
| `handshake` | TLS from a stranger, on either side, which must never get in | 10,000,000 | 3,630 | 770 |
| `http` | A request to the dashboard or a probe | 10,000,000 | 287 | 94 |

Measured on `b7291bf`, but `payload` and `handshake` and `http` on `307156c`, from the corpus that earlier runs had grown.
Each was run on one core of a busy machine, with inputs of up to 16 KiB. Edges are libFuzzer's count, libraries included.
`wire` and `log` had ten million more each on `3082ff7`. None of these runs found anything. Earlier ones found five bugs, and five planted ones.

Two more targets act on their input. They read it as choices from which well-formed values of the protocol's own types are
made, and give those to two real nodes, whose tables are checked for consistency before every record.

| Target | Its input | What must hold |
|---|---|---|
| `requests` | Drivers and workers that come, go and ask anything, with pauses and restarts of shards | No shard panics, then or on replay, and the nodes come to rest |
| `letters` | The same, with made-up letters between the shards | A shard may [panic](panics.md), but no node ends or stops answering |

`make fuzz` gives these a twentieth as many inputs. `make test` runs each on 2,000 random inputs. This runs others, and prints every request and record:

```sh
FUZZ_TRACE=1 FUZZ_SEEDS=7..8 cargo test -p upwell-fuzz --test inputs no_requests -- --nocapture
```

**What this does not show.** Other messages are decoded, and not acted on. A node trusts whoever has the key, so a message
of replication or of the coordinator that no Upwell would write can stop it at an assertion. Room for a blob is reserved on its sender's word. The 16-byte header of a blob's file is not fuzzed, nor is
Python's unpickler. There is no address sanitizer, since that needs a nightly compiler.
