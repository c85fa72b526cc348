# M7302: a generator's item overflows its ID

**Found by** a tester of 0.3.0, from reading. Item 1,431,655,765 would have an index beyond 32 bits. That is 20 hours at 20,000 items a second.

**Fix.** The yield of item 1,400,000,000 raises, and says to call the generator again. A node refuses it too. To wrap around would give a new item the ID of one that somebody may still hold.

**Left.** It is still a limit. A wider index would change every stored ID.

**Test.** `an_item_whose_ids_would_overflow_is_refused`, in the protocol's tests.
