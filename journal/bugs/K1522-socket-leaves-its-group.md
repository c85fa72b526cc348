# K1522: a restored socket had left its multicast groups

**Found by** the tester of the known issues.

**Cause.** No option reads a socket's memberships, so an image had none.

**Fix.** A capture asks the socket for its source filter in each of the machine's groups, which only a member has. They are kept among its options, so the format is as it was. Joining by a source and IPv6 are untested.

**Test.** `network/restored_socket_leaves_its_group.py`.
