# S2205: a power cut just as the first nodes join needs `upwell resume`

**Found by** review of the rules for [old disks](../old-disks.md).

**How it shows.** The newcomer's disk looks empty, and the founder waits for an operator. Nothing is lost.

**Cause.** A newcomer writes a record as it asks to join, but does not wait for the sync.

**Still open.** `send_when_synced` in `Joining::handle_referral` cures it. That changes the order of joining, and three simulated tests then miss their limits: 102 messages for 100 in `scale/tests/small.rs`, `deaths_on_a_slow_network…` and `a_machine_that_freezes…`. Those need their own causes found first.
A second try also failed `nor_does_a_lossy_link`, and the two in `node/tests/races.rs`, whose nodes never answer a sync. In the freeze a node waited 1.01 s, so its backup was evicted and not demoted.

**Test.** `a_power_cut_just_as_the_second_node_joins_needs_no_operator`, in the coordinator, is expected to fail.
