# R1412: an actor's `torch.initial_seed()` did not give its numbers again

**Found by** the tester of the clients.

**Cause.** The generator's whole state was filled from a hash, beside a seed that had not made it.

**Fix.** An actor begins with `manual_seed`. Its logged seed has a prefix that says so, and older histories keep their numbers.
A task still has the whole state filled, since `manual_seed` uses 32 bits, and two of a hundred thousand tasks would draw the same. So does an actor that is seeded afresh after a recovery.

**Test.** `randomness/torch_initial_seed_reproduces_nothing.py`.

**Cost.** Among 40,000 actors, two share their PyTorch numbers about one time in six, as plain processes would.
