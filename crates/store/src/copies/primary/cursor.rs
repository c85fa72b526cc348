//! The sender's place in a stream that must arrive in order.

use upwell_protocol::Time;
use upwell_protocol::replication::Receipt;

use crate::copies::timer::Timer;

#[derive(Default)]
pub struct Cursor {
    pub sent: u64,
    pub received: u64,
    pub timer: Timer,
    /// Every message behind a lost one reports the same gap, and only the first report is acted on.
    rewound_to: Option<u64>,
}

impl Cursor {
    pub fn at(start: u64) -> Self {
        Self { sent: start, received: start, ..Self::default() }
    }

    /// Whether more has arrived than was known.
    pub fn handle_receipt(&mut self, receipt: Receipt) -> bool {
        let news = receipt.through > self.received;
        self.received = self.received.max(receipt.through);
        self.sent = self.sent.max(self.received);
        if receipt.gap && self.rewound_to.replace(self.received) != Some(self.received) {
            self.sent = self.received;
        }
        news
    }

    /// Whether it is time to ask for a receipt. Asking, rather than sending again, adds nothing to a slow path's load.
    pub fn should_ask(&mut self, now: Time, waiting: bool) -> bool {
        let fires = self.timer.fires(now, waiting);
        if fires {
            self.rewound_to = None;
        }
        fires
    }
}
