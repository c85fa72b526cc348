//! A test binary of its own, since a fork affects the whole process.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "session/fake.rs"]
mod fake;

use fake::*;
use upwell_client::{Ending, Error, Plain, Session};
use upwell_protocol::{Durability, session::Op};

#[test]
fn a_forked_child_neither_uses_nor_ends_its_parents_session() {
    let node = Node::alone(Place::SameMachine, Durability::None);
    let address = upwell_link::Address::Local(node.socket.clone());
    let (session, mut wire) = node.attach(|| Session::driver(&Plain, &address, TIMEOUT).unwrap());
    let held = call(&session, b"").unwrap();
    wire.request();

    // SAFETY: the child only allocates, which the C library makes safe after a fork, and leaves without unwinding.
    let child = unsafe { libc::fork() };
    if child == 0 {
        let is_refused = matches!(call(&session, b""), Err(Error::Ended(Ending::Forked)));
        drop((held, session));
        // SAFETY: it has no preconditions.
        unsafe { libc::_exit(i32::from(!is_refused)) }
    }
    let mut status = -1;
    // SAFETY: `status` is valid to write.
    unsafe { libc::waitpid(child, &mut status, 0) };
    assert_eq!(status, 0);

    let _next = call(&session, b"").unwrap();
    assert!(matches!(wire.request().op, Op::Submit { .. }));
}
