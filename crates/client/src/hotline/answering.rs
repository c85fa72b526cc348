//! An actor's end.

use std::sync::Arc;

use upwell_protocol::hotline::Response;
use upwell_protocol::session::Run;
use upwell_protocol::{Spec, TaskId};

use super::{End, HungUp};

pub struct Answering {
    /// `None` once it has hung up.
    end: Option<Arc<End>>,
    /// The call that it has taken, and not yet finished.
    taken: Option<TaskId>,
}

impl Answering {
    pub fn new(end: Option<End>) -> Self {
        Answering { end: end.map(Arc::new), taken: None }
    }

    /// What to watch for the next call.
    pub fn end(&self) -> Option<Arc<End>> {
        self.end.clone()
    }

    /// The order for the next call, if one has come.
    pub fn take(&mut self) -> Option<Run> {
        let spec: Arc<Spec> = self.end.as_ref()?.receive().unwrap_or_else(|HungUp| {
            self.hang_up();
            None
        })?;
        self.taken = Some(spec.id);
        let (values, gpus) = Default::default();
        Some(Run { spec, values, replaying: false, finished: false, implied: false, gpus, unhurried: false })
    }

    pub fn has_taken(&self, call: TaskId) -> bool {
        self.taken == Some(call)
    }

    pub fn answer(&mut self, response: &Response) {
        self.taken = None;
        self.end.iter().for_each(|end| end.send(response));
    }

    pub fn hang_up(&mut self) {
        self.end.take().inspect(|end| end.hang_up());
    }

    /// Whether it is time to tell the node that it has hung up.
    pub fn is_over(&self) -> bool {
        self.end.is_none() && self.taken.is_none()
    }
}
