# O18: the probe of a free port could keep it

**How it showed.** `a_claimed_port_is_free_for_its_node_but_not_for_another_claim` failed once with `AddrInUse`.

**Found by** that test. Who ran it is not recorded.

**Cause.** A port is tried by listening on it. A child that another thread is starting has a copy of that socket until its `exec`, and the copy goes on listening.
That is inferred: the failure was seen once, and other tests in that process start children.

**Fix.** The probe is shut down, which ends every copy's hold on the port.

**Test.** `a_claimed_port_is_free_though_a_child_has_a_copy_of_the_probe`, in `crates/cli/src/ports.rs`. It costs nothing.
