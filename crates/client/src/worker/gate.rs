//! A worker's side of output snapshots. One thread waits until an output needs one, stops the process, and sends what
//! it finds.
//!
//! Unlike an image at rest, a snapshot finds the other threads anywhere, even asleep on this session. So the session's
//! lock is held across it, and a restored process changes its connection in place before any other thread can have that
//! lock.

use std::os::fd::OwnedFd;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use upwell_protocol::{Body, Digest};
use upwell_session::{self as session, Delivery, Seal};

use super::capturer::{Capturer, Holdings};
use crate::threads::exchange::Locked;
use crate::threads::waiters::Want;
use crate::{Error, Host, Outgoing, Recorder, Session};

/// A chain that is behind waits this long for an output, which would need another output snapshot anyway.
const LAPSE_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_COVERS: usize = 3;
const REST_TICK: Duration = Duration::from_micros(500);
/// How long an output snapshot waits for a moment at which no thread is in the middle of writing a blob, and how often
/// it looks.
const STAGING_TIMEOUT: Duration = Duration::from_secs(3);
const STAGING_TICK: Duration = Duration::from_micros(200);

#[derive(Clone, Copy)]
pub struct Gate<'a>(pub &'a Session);

/// No other thread can use the session while this lasts.
pub struct Frozen<'a> {
    session: &'a Session,
    state: Locked<'a>,
    timeline: Bytes,
    may_have_more: bool,
    sealed: Sealed,
}

/// An output snapshot that the gate is waiting for.
pub struct Sealed {
    pub seal: Seal,
    pub holdings: Holdings,
}

impl<'a> Gate<'a> {
    pub fn arm(self) -> Result<(), Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.arm_gate())
    }

    pub fn open(self) -> Result<(), Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.open_gate())
    }

    pub fn open_for_exit(self) -> Result<(), Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.open_gate_for_exit())
    }

    pub fn open_past_reserve(self) -> Result<(), Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.open_gate_past_reserve())
    }

    /// For a process that is ending, and whose interpreter may never finish an output snapshot that is under way.
    pub fn abandon(self) -> Result<(), Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.abandon_gate())
    }

    /// As [`Gate::settle`], and it does not give way to other threads unless it must.
    pub(crate) fn await_release(self, host: &impl Host) -> Result<(), Error> {
        let is_settled = self.0.submitter.exchange.open()?.session.is_met(session::Want::Release);
        if is_settled { Ok(()) } else { self.settle(host, false) }
    }

    pub fn want_output_snapshot(self) -> Result<(), Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.want_output_snapshot())
    }

    pub fn changes(self) -> Result<u64, Error> {
        Ok(self.0.submitter.exchange.open()?.session.changes())
    }

    /// Returns once an output snapshot is wanted, and whether that may be a delta. Steps that are running are first
    /// given the `rest`, in which they get on, and more outputs gather. One that no output waits for is put off by
    /// `delay`.
    pub fn await_need(self, host: &impl Host, rest: Duration, delay: Duration) -> Result<bool, Error> {
        let (exchange, rested_at) = (&self.0.submitter.exchange, Instant::now() + rest);
        loop {
            drop(exchange.wait(host, Want::Heard(session::Want::OutputSnapshotOrLapse), None)?);
            let until = Some(Instant::now() + LAPSE_TIMEOUT + delay);
            let mut state = exchange.wait(host, Want::Heard(session::Want::OutputSnapshot), until)?;
            state.session.ask_for_output_snapshot();
            if !state.session.is_met(session::Want::OutputSnapshot) {
                continue;
            }
            let left = rested_at.saturating_duration_since(Instant::now());
            if left.is_zero() || state.session.work().is_at_rest() || state.session.is_output_snapshot_urgent() {
                return Ok(state.session.has_chain());
            }
            drop(state);
            host.block(|| thread::sleep(left.min(REST_TICK)));
        }
    }

    /// Returns once nothing is held. With `is_thorough` that goes for what no output has needed yet too.
    pub fn settle(self, host: &impl Host, is_thorough: bool) -> Result<(), Error> {
        let exchange = &self.0.submitter.exchange;
        let mut state = exchange.open()?;
        if is_thorough {
            // An image takes such inputs into the log. They may then be shown, so the chain must not draw them again.
            if state.session.is_gated() && crate::worker::lead::has_news(&state, true) {
                state.session.want_output_snapshot();
            }
            state.session.ask_for_output_snapshot();
        }
        drop(state);
        exchange.wait(host, Want::Heard(session::Want::Release), None).map(drop)
    }

    /// Has an output snapshot taken. If it `waits`, that has then been saved, or else the chain is known to be behind.
    pub fn cover(self, host: &impl Host, waits: bool) -> Result<(), Error> {
        if waits {
            self.0.submitter.exchange.open()?.session.hurry_output_snapshot();
            return self.0.flush(host);
        }
        self.0.submitter.exchange.open()?.session.demand_output_snapshot();
        self.0.submitter.exchange.open()?.speak().ask_for_save();
        Ok(())
    }

    /// Ahead of a change to the outside that no history has. Returns whether an output snapshot of this moment has been
    /// saved.
    pub fn cover_change(self, host: &impl Host) -> Result<bool, Error> {
        let exchange = &self.0.submitter.exchange;
        // An image, or another thread's logged change, may let the request through with no output snapshot.
        for _ in 0..MAX_COVERS {
            if !exchange.open()?.session.hurry_output_snapshot() {
                break;
            }
            self.0.flush(host)?;
            if exchange.wait(host, Want::Heard(session::Want::Verdict), None)?.session.is_covered() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// As [`session::Session::pass_inexact`]. It does not wait.
    pub fn pass_inexact(self, reason: &str, is_change: bool) -> Result<(), Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.pass_inexact(reason, is_change))
    }

    /// As [`session::Session::forgo_output_snapshot`].
    pub fn forgo_output_snapshot(self, reason: &str, is_change: bool) -> Result<bool, Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.forgo_output_snapshot(reason, is_change))
    }

    pub fn report_obstacle(self, reason: &str, is_change: bool) -> Result<(), Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.report_obstacle(reason, is_change))
    }

    pub fn is_quiet(self) -> Result<bool, Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.is_quiet())
    }

    /// For a change that only a replay knows how to settle. It does not wait.
    pub fn leave_behind(self) {
        if let Ok(mut state) = self.0.submitter.exchange.open() {
            state.session.uncover();
        }
    }

    /// Whether the work item's outputs wait for output snapshots.
    pub fn is_armed(self) -> bool {
        self.0.submitter.exchange.open().is_ok_and(|state| state.session.is_gated())
    }

    pub fn is_closed(self) -> bool {
        self.0.submitter.exchange.open().is_ok_and(|state| state.session.is_gate_closed())
    }

    /// Whether the node has kept one with its last outputs.
    pub fn is_covered(self) -> bool {
        self.0.submitter.exchange.open().is_ok_and(|state| state.session.is_covered())
    }

    /// Whether the work item's chain is of this process.
    pub fn has_chain(self) -> bool {
        self.0.submitter.exchange.open().is_ok_and(|state| state.session.has_chain())
    }

    pub fn is_awaited(self) -> Result<bool, Error> {
        let state = self.0.submitter.exchange.open()?;
        // An output snapshot that has been tried in vain is no longer urgent, though the thread that asked for it still
        // waits.
        let has_waiter = state.waiters.iter().any(|it| matches!(it.want, Want::Heard(session::Want::Release)));
        Ok(has_waiter || state.session.is_output_snapshot_awaited())
    }

    pub fn may_take_output_snapshot(self) -> Result<bool, Error> {
        Ok(self.0.submitter.exchange.open()?.session.may_take_output_snapshot())
    }

    /// If its next output is expected to be one that the log has already, lets that out and returns true.
    pub fn pass_repeat(self, host: &impl Host) -> Result<bool, Error> {
        loop {
            let mut state = self.0.submitter.exchange.open()?;
            let session = &mut state.session;
            if session.may_take_output_snapshot()
                && !session.inputs.is_any_behind()
                && !session.work().is_background_behind()
            {
                // A base would replace the reserve, which the replay needs if it comes to other changes than those logged.
                return Ok(!session.has_chain() && session.inputs.has_any_changes_ahead() && session.pass_if_idle());
            }
            if session.pass_repeat() {
                return Ok(true);
            }
            drop(state);
            drop(self.0.submitter.exchange.wait(host, Want::Heard(session::Want::Identities), None)?);
        }
    }

    /// Waits until every blob that has an ID of this session's is in a request. It gives up after a while.
    pub fn await_blobs(self, host: &impl Host) -> Result<(), Error> {
        let began = Instant::now();
        while self.0.submitter.exchange.open()?.is_staging() && began.elapsed() < STAGING_TIMEOUT {
            host.block(|| thread::sleep(STAGING_TICK));
        }
        Ok(())
    }

    /// `None` if there can be no output snapshot just now, or if there have been other [`Gate::changes`] than these.
    pub fn freeze(self, changes: u64) -> Result<Option<Frozen<'a>>, Error> {
        let (lease, mut state) = (&self.0.lease, self.0.submitter.exchange.open()?);
        if state.is_staging() || !state.session.may_take_output_snapshot() || state.session.changes() != changes {
            return Ok(None);
        }
        state.queue_chores();
        state.inherit_holds();
        let (may_have_more, holdings) = (lease.is_making(), Capturer(self.0).holdings(&mut state));
        let refs = holdings.refs.iter().map(crate::Ref::id).filter(|id| !lease.is_own_actor(*id));
        let seal = state.session.seal(refs.collect(), may_have_more);
        state.carry_out();
        let (timeline, sealed) = (Recorder::save_timeline(), Sealed { seal, holdings });
        Ok(Some(Frozen { session: self.0, state, timeline, may_have_more, sealed }))
    }

    /// Returns whether the node keeps it. The outputs leave either way.
    pub fn send(self, host: &impl Host, sealed: Sealed, link: &Outgoing, is_base: bool) -> Result<bool, Error> {
        let (submitter, mut blobs) = (&self.0.submitter, Vec::new());
        let value = match submitter.stage(host, link, Digest::default, &mut blobs) {
            Ok(value) => value,
            Err(error) => return self.give_up(sealed).and(Err(error)),
        };
        let (copy, mut state) = (value.body.clone(), submitter.exchange.open()?);
        state.session.send_output_snapshot(sealed.seal, value, is_base, blobs);
        state.carry_out();
        // Or else this delta would be among the changes in the next, and that in the one after.
        state.connection.iter_mut().for_each(|connection| connection.outbox.erase());
        if let Body::Inline(bytes) = copy
            && let Ok(mut bytes) = bytes.try_into_mut()
        {
            bytes.fill(0);
            std::hint::black_box(&bytes);
        }
        drop((state, sealed.holdings));
        Ok(submitter.exchange.wait(host, Want::Heard(session::Want::Verdict), None)?.session.has_chain())
    }

    pub fn give_up(self, sealed: Sealed) -> Result<(), Error> {
        self.0.submitter.exchange.open().map(|mut state| state.session.give_up_output_snapshot(sealed.seal))
    }

    /// For a worker that is to restore a chain.
    pub fn take_deltas(self) -> Result<Vec<Delivery>, Error> {
        Ok(self.0.submitter.exchange.open()?.session.take_deltas())
    }
}

impl Frozen<'_> {
    pub fn holdings(&self) -> &Holdings {
        &self.sealed.holdings
    }

    /// In the process that has been captured, or could not be.
    pub fn thaw(self) -> Sealed {
        self.sealed
    }

    /// In a restored process, with what [`Capturer::hand_over`] gave.
    pub fn resume(mut self, handover: &[u8], descriptors: [OwnedFd; 2]) -> Result<(), Error> {
        let (connection, identity, unwanted) = Capturer(self.session).adopt(handover, descriptors)?;
        Recorder::restore_timeline(&self.timeline);
        let state = &mut self.state;
        state.go_on_with(connection)?;
        let (now, holds) = (state.now(), self.session.lease.held());
        state.session.resume_from_output_snapshot(now, identity, holds, self.may_have_more);
        state.session.release_after_restore(unwanted);
        state.flush();
        Ok(())
    }
}
