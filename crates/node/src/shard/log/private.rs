//! The deterministic children whose results may be shown before they are saved.
//!
//! Such a result can be made again after a crash, unless a cancellation gets there first. Only the holder of a ref can
//! cancel. So a child is *private* for as long as its parent has given its ref to nobody, and the parent may then read
//! it unsaved: its re-run will have read it again before it does anything more with the ref. For that same reason, a
//! result that the parent has read may be shown to other deterministic code too. The store's `chains` are the one
//! other case: any other task's result waits for its save.

use upwell_protocol::session::Op;
use upwell_protocol::{Map, ObjectId, TaskId};

use self::Privacy::{Read, Unread};

#[derive(Default)]
pub(crate) struct PrivateChildren(Map<TaskId, Privacy>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Privacy {
    Unread,
    Read,
}

impl PrivateChildren {
    pub fn add(&mut self, child: TaskId) {
        self.0.insert(child, Unread);
    }

    pub fn note_read(&mut self, child: TaskId) {
        self.0.entry(child).and_modify(|privacy| *privacy = Read);
    }

    /// Must see every request before it is carried out.
    pub fn note_request(&mut self, op: &Op) {
        let mut share = |ObjectId { task, .. }: ObjectId| {
            if self.0.get(&task) == Some(&Unread) {
                self.0.remove(&task);
            }
        };
        match op {
            // A top-level argument is replaced by its value, so it gives nobody the ref.
            Op::Submit { spec, .. } => spec.refs.iter().copied().for_each(share),
            Op::Get(_) | Op::Wait { .. } | Op::Hold(_) => {}
            op => op.for_each_named(&mut share),
        }
    }

    /// Whoever asks for a private child by its ref is its parent, or a thread of its parent's.
    pub fn may_show_to_holder(&self, child: TaskId) -> bool {
        self.0.contains_key(&child)
    }

    pub fn may_show_as_argument(&self, child: TaskId) -> bool {
        self.0.get(&child) == Some(&Read)
    }

    /// Their parent has ended.
    pub fn remove_all(&mut self, children: &[TaskId]) {
        children.iter().for_each(|child| _ = self.0.remove(child));
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{CallerId, Epoch, ShardId};

    use super::*;

    #[test]
    fn a_child_whose_ref_gets_out_before_it_is_read_is_shown_to_nobody_unsaved() {
        let caller = CallerId { shard: ShardId(0), epoch: Epoch(1), serial: 0 };
        let [kept, shared, read] = [0, 1, 2].map(|position| TaskId { caller, position });
        let mut children = PrivateChildren::default();
        [kept, shared, read].into_iter().for_each(|child| children.add(child));
        children.note_request(&Op::Get(vec![kept.result(0)]));
        children.note_read(read);
        [shared, read].into_iter().for_each(|child| children.note_request(&Op::Pin(child.result(0))));
        children.note_read(shared);
        assert_eq!([kept, shared, read].map(|child| children.may_show_to_holder(child)), [true, false, true]);
        assert_eq!([kept, shared, read].map(|child| children.may_show_as_argument(child)), [false, false, true]);
    }
}
