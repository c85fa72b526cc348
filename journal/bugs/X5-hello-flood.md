# X5: TLS hellos with no key kept a real node from joining

**How it showed.** Two processes sent one recorded hello over and over. A second node had not joined after 20 s.

**Found by** the audit of `d39d859`.

**Cause.** Each hello cost the door a key exchange and a signature, and it accepted nothing until all were served. See also
[N1](N1-jammed-leader.md).

**Fix.** A hello carries a pass: a nonce and its HMAC under the key, as a second name in ALPN. The door checks that with a peek, and
answers those callers first. The rest, and passes that it has seen lately, share 200 steps of a handshake a second. They are still
answered, since that is how a wrong key or version is explained.

**Tests.** `security/tls_hellos_keep_node_out.py`, where the node now joins in 0.7 s, and
`a_caller_with_the_key_is_answered_while_strangers_and_copied_passes_wait`.

**Cost.** 52 bytes in each hello, and an HMAC on each side (not measured). During a flood, an address without a fingerprint may not
be identified.

**Left.** Someone who has overheard more than 16,384 hellos can repeat them in turn, and is served like a node.
