//! A print may show whatever its worker knows, so it is held until the log is saved as far as it went just then.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use upwell_protocol::session::Notice;
use upwell_protocol::{CallerId, Lsn};

/// Beyond this they are only counted. It is seconds of the quickest printing, and a save takes milliseconds.
const MAX_HELD_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Prints {
    held: VecDeque<(Lsn, CallerId, Notice)>,
    held_bytes: usize,
    dropped_lines: BTreeMap<CallerId, u64>,
}

impl Prints {
    pub fn hold(&mut self, until: Lsn, driver: CallerId, notice: Notice) {
        if self.held_bytes < MAX_HELD_BYTES {
            self.own_up(until);
            self.push(until, driver, notice);
        } else if notice.lines() > 0 {
            *self.dropped_lines.entry(driver).or_default() += notice.lines();
        }
    }

    pub fn release(&mut self, is_saved: impl Fn(Lsn) -> bool) -> Option<(CallerId, Notice)> {
        let (until, driver, notice) = self.held.pop_front_if(|(until, ..)| is_saved(*until))?;
        self.held_bytes -= notice.size_bytes();
        if self.held.is_empty() {
            self.own_up(until);
        }
        Some((driver, notice))
    }

    fn push(&mut self, until: Lsn, driver: CallerId, notice: Notice) {
        self.held_bytes += notice.size_bytes();
        self.held.push_back((until, driver, notice));
    }

    fn own_up(&mut self, until: Lsn) {
        for (driver, lines) in mem::take(&mut self.dropped_lines) {
            let text =
                format!("{lines} lines of output have been dropped, since their node could not save for a while.");
            self.push(until, driver, Notice::Warning(text));
        }
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{Epoch, ShardId};

    use super::*;

    const DRIVER: CallerId = CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 };

    fn print(text: &str) -> Notice {
        Notice::Stdout { source: String::new(), text: text.into() }
    }

    fn release(prints: &mut Prints, saved: u64) -> Vec<Notice> {
        std::iter::from_fn(|| prints.release(|lsn| lsn <= Lsn(saved))).map(|(_, notice)| notice).collect()
    }

    #[test]
    fn each_leaves_once_the_log_is_saved_as_far_as_it_went() {
        let mut prints = Prints::default();
        [(3, "a"), (3, "b"), (5, "c")].into_iter().for_each(|(lsn, text)| prints.hold(Lsn(lsn), DRIVER, print(text)));
        let released = [2, 4, 5].map(|saved| release(&mut prints, saved));
        assert_eq!(released, [vec![], vec![print("a"), print("b")], vec![print("c")]]);
    }

    #[test]
    fn what_no_longer_fits_is_counted() {
        let mut prints = Prints::default();
        for text in [&"x".repeat(MAX_HELD_BYTES), "one\ntwo\n", "three"] {
            prints.hold(Lsn(1), DRIVER, print(text));
        }
        assert!(matches!(&release(&mut prints, 1)[..], [_, Notice::Warning(text)] if text.starts_with("3 lines")));
        prints.hold(Lsn(2), DRIVER, print("four"));
        assert_eq!(release(&mut prints, 2), [print("four")]);
    }
}
