//! What a worker asks about another work item, whose ID it has found outside the engine.

use std::thread;
use std::time::Duration;

use upwell_protocol::session::Op;
use upwell_protocol::{Failure, ObjectId};

use super::Worker;
use crate::{Error, Host, Template};

/// In which the work item's owner is to answer.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
const PING_TICK: Duration = Duration::from_millis(10);

impl Worker<'_> {
    pub fn own_actor(self) -> Option<ObjectId> {
        self.0.lease.own_actor()
    }

    /// Waits until the actor has died, or the result is there, and returns true. It returns false once `gives_up` does.
    /// The calling thread's step lends out its core meanwhile, since the other may need that. No history has any of
    /// this.
    pub fn await_end(
        self,
        host: &impl Host,
        other: ObjectId,
        mut gives_up: impl FnMut() -> bool,
    ) -> Result<bool, Error> {
        let session = self.0;
        let held =
            match session.outside_history(|| session.check_origin(host, other).and_then(|()| session.hold(other))) {
                Err(Error::OtherCluster(_)) => return Ok(true),
                held => held?,
            };
        let has_ended = || loop {
            if !other.is_actor() {
                return session.wait(host, &[other], 1, Some(ANSWER_TIMEOUT)).map(|ready| !ready.is_empty());
            }
            match session.inquire(host, &Template::ping(held.clone()))? {
                Err(Failure::ActorDied { reason, .. }) if reason == Failure::MAY_BE_ENDING => {
                    host.block(|| thread::sleep(PING_TICK));
                }
                answer => return Ok(answer.is_err()),
            }
        };
        while !gives_up() {
            if session.outside_history(has_ended)? {
                return Ok(true);
            }
            (!gives_up()).then(|| session.ask(host, Op::AwaitRoom { below: 0 })).transpose()?;
        }
        Ok(false)
    }
}
