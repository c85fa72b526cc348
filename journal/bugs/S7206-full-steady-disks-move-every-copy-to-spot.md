# S7206: full steady disks moved every copy to spot machines

**Found by** a tester. LOST. Once the steady machines' disks were nearly full, their copies were moved to spot machines, and went with those.

**Cause.** Room elsewhere was counted without regard to the kind of machine.

**Fix.** A node with a full disk hands its copies over only if a steady machine has room (`View::has_room_elsewhere`). Otherwise it keeps them, and refuses large values.

**Test.** `tests/bugs/membership/full_steady_disks_move_every_copy_to_spot.py`.
