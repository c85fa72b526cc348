# C148: a recursive cancel went round for ever in a history that named its own step

**How it showed.** The node's stack overflowed. It takes a malformed letter from another node.

**Found by** the fuzzer of letters, while C147 was being fixed.

**Cause.** A cancel was passed on to a step's children each time that it arrived.

**Fix.** One that changes nothing in the step's mark is not passed on again.

**Test.** `no_letters_end_a_node`, as its inputs were then.

**Cost.** None.
