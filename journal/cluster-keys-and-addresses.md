# One key for a cluster, and an address that holds no secret

**Problem.** A cluster must be closed by default with no set-up, must survive clocks that jump, and must print an
address that is all its owner needs and yet is safe in a log.

**Options.** A certificate authority with a certificate for each node needs issuing, and certificates have dates. A
pre-shared key is the natural fit, but rustls 0.23 has no external ones. Neither was built.

**Chosen.** The key is an Ed25519 seed. Both sides show the raw public key (RFC 7250) and accept only their own. The
format version is the ALPN name, so another version fails in the handshake with an error of its own. An address ends
in a fingerprint of the public key, which names a file in `~/.upwell/keys`. For a bare `host:port`, a handshake with
a throw-away key reveals the fingerprint, so we never try a user's keys one by one.

Unix sockets have abstract names: a killed node leaves no file, and a deep folder cannot overflow `sun_path`. They have
no permissions, so both sides check the other's user before the first byte.

**Costs.** Whoever has the key can be any node. rustls marks its `ring` provider deprecated for having no post-quantum
key exchange; we keep it because it builds with nothing but a C compiler.
