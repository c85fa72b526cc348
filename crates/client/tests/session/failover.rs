use std::time::Duration;

use upwell_client::{Ending, Error, Outgoing, Plain, Session};
use upwell_protocol::session::{Op, Reply};
use upwell_protocol::{Durability, wire::Hello};

use crate::fake::*;

/// The driver is told only of the first node, and must learn of the second from the view.
fn pair() -> (Node, Node, Session, Wire) {
    let (home, successor) = (Node::start(1, Place::SameMachine), Node::start(2, Place::Elsewhere));
    [&home, &successor].iter().for_each(|node| node.show(Some(view(1, &[&home, &successor], &home))));
    let (session, wire) = home.driver();
    (home, successor, session, wire)
}

fn promote(home: &Node, successor: &Node) {
    successor.show(Some(view(2, &[home, successor], successor)));
}

#[test]
fn what_the_new_primary_lacks_is_sent_again_with_its_blob() {
    let (home, successor, session, mut wire) = pair();
    let client = || {
        session.begin_batch();
        let refs = (call(&session, b"applied"), session.put(&Plain, &Outgoing::plain(&[5; 100_000])));
        session.end_batch(&Plain).map(|()| refs)
    };
    let (refs, _wire) = together(client, || {
        let applied = wire.request();
        let bytes = home.take_blob(&mut wire, 0);
        let lost = wire.request();
        drop(wire);
        home.show(None);
        promote(&home, &successor);

        let mut wire = successor.welcome(applied.number);
        assert!(wire.take_chunks() == bytes);
        assert_eq!(wire.request_or_flush().number, lost.number);
        let flush = wire.request_or_flush();
        assert!(flush.confirm && flush.number > lost.number);
        wire.reply(Reply::Saved(flush.number));
        wire
    });
    assert!(matches!(refs, Ok((Ok(_), Ok(_)))));
    assert_eq!(session.node().unwrap(), successor.peer.node);
}

#[test]
fn a_get_leaves_a_silent_node_once_another_says_that_the_shard_has_moved() {
    let (home, successor, session, mut silent) = pair();
    let (value, _wire) = together(
        || get(&session, object(1)),
        || {
            let first = silent.request();
            // The old primary is cut off, and still believes in itself.
            promote(&home, &successor);
            let (hello, mut wire) = successor.accept();
            assert!(matches!(hello, Hello::Driver { resume: Some(CALLER) }));
            wire.reply(Reply::Redirect(None));

            let mut wire = successor.welcome(0);
            let again = wire.request();
            assert!(again.number > first.number);
            wire.reply(Reply::Values { number: again.number, values: vec![plain(b"answer")] });
            wire
        },
    );
    assert_eq!(value.stream, &b"answer"[..]);
}

#[test]
fn a_driver_whose_saved_requests_are_forgotten_is_told_that_its_lease_expired() {
    let (home, successor, session, mut wire) = pair();
    let (_saved, _) = together(|| call(&session, b"").unwrap(), || wire.save_next());
    promote(&home, &successor);
    home.show(None);
    drop(wire);
    let _wire = successor.welcome(0);
    assert!(matches!(session.get(&Plain, &[object(1)], None), Err(Error::Ended(Ending::LeaseExpired))));
}

#[test]
fn a_submission_to_a_cluster_that_vanishes_has_an_unknown_outcome_and_an_id() {
    let node = Node::alone(Place::Elsewhere, Durability::Disk);
    let address = address(&[node.peer.address]);
    let (session, mut wire) = node.attach(|| Session::driver(&Plain, &address, Duration::from_millis(200)).unwrap());
    let (outcome, request) = together(
        || call(&session, b""),
        || {
            let request = wire.request();
            node.show(None);
            drop(wire);
            request
        },
    );
    let Op::Submit { spec, .. } = request.op else { panic!("expected a submission") };
    assert!(matches!(outcome, Err(Error::OutcomeUnknown { id, ending: Ending::ClusterGone(_) }) if id.task == spec.id));
}
