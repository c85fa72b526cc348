# Pinning the formats

This is how it was before the first release. [Since then formats only grow](upgrades.md).

**The problem.** The encoding has no tags, so two versions can only refuse each other, by `FORMAT_VERSION`. That number had been 1
since the first commit, through dozens of changes to the encoding, since raising it depended on somebody remembering. A node that
was started on an older folder could not tell it from a damaged one, and `upwell up` waited without a word.

**Golden bytes.** There were three ways to get samples.

- *Write them by hand.* A new variant would then be pinned only if somebody remembered, which is the fault that we were curing.
- *Record them from the simulator.* They would change with every change of behaviour, and miss what the simulator never says.
- *Generate them from the types.* The fuzzer's generator poses as a decoder, so it meets every variant, option and collection, of
  private types too. `fuzz/tests/formats.rs` takes each such choice once, in the least value that has it.

We chose the third, which gives some 750 lines in `crates/protocol/formats.golden`. A number in a sample follows from its field's name
and its width, so swapping two fields or widening one changes the bytes. The price is that renaming a field does too, and costs a
version for nothing. `make formats` raises the version itself before it writes the file, so the file cannot be renewed alone.

It cannot see a change of meaning, nor inside what Python encodes (pickles, checkpoints, digests), nor the 16-byte header of a blob's
file. For those, raise the version by hand and then run `make formats`.

**Refusing a folder.** A file that names the version would be one more thing that a bad disk can damage or lose, and then a good
folder would be refused. The log's frames already carry the version under their checksum, so the node reads it there, before it
touches anything. That order matters: the checksums of blobs are seeded with the version, so the check at start-up would
remove them all.

Tried with a real three-node folder written by `17597a7`: `up` refuses it in 0.09 s and changes no byte, and that build then still
starts it. Drivers and joining nodes of either build are refused by a cluster of the other, with a message that says why.

**The compiler.** `rust-version` says what is needed. There is no toolchain file, since that would make `rustup` download a second
compiler for everyone who has a later one.
