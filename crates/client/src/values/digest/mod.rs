//! A hash of what a pickle means.
//!
//! Equal values can have different pickles: an object that appears twice is written once and then fetched from the
//! memo, sets come in the order of their hashes, and frames fall anywhere. So this runs the pickle as an unpickler
//! would, with hashes in place of objects.

mod hash;
mod input;
pub mod op;

use upwell_protocol::Digest;
use xxhash_rust::xxh3::Xxh3;

pub use self::hash::Hash;
use self::input::Input;

/// Anything but one well-formed binary pickle is hashed as it is. As in Python, bytes equal a `bytearray`.
pub fn digest(stream: &[&[u8]], buffers: &[&[u8]]) -> Digest {
    let mut first = Machine::new(stream, buffers, Vec::new());
    let mut hash = first.run();
    if first.found_cycle {
        // Only now is it known which fetches were of objects that were still being filled.
        let completions = first.memo.iter().map(|entry| entry.last_change).collect();
        hash = Machine::new(stream, buffers, completions).run();
    }
    hash.unwrap_or_else(|| {
        let mut raw = Xxh3::new();
        stream.iter().for_each(|piece| raw.update(piece));
        buffers.iter().fold(Hash(raw.digest128()), |hash, buffer| hash.then_bytes(buffer))
    })
    .into()
}

struct Item {
    hash: Hash,
    memo: Option<usize>,
}

struct MemoEntry {
    hash: Hash,
    fetched: bool,
    /// The step at which the object last changed.
    last_change: usize,
    /// How many unfinished objects enclosed it.
    depth: usize,
}

struct Machine<'a> {
    input: Input<'a>,
    buffers: std::slice::Iter<'a, &'a [u8]>,
    stack: Vec<Item>,
    marks: Vec<usize>,
    memo: Vec<MemoEntry>,
    step: usize,
    found_cycle: bool,
    /// On a second run, each memo entry's final `last_change`.
    completions: Vec<usize>,
    depth: usize,
}

impl<'a> Machine<'a> {
    fn new(stream: &'a [&'a [u8]], buffers: &'a [&'a [u8]], completions: Vec<usize>) -> Self {
        Machine {
            input: Input::new(stream),
            buffers: buffers.iter(),
            stack: Vec::with_capacity(16),
            marks: Vec::new(),
            memo: Vec::with_capacity(16),
            step: 0,
            found_cycle: false,
            completions,
            depth: 0,
        }
    }

    fn run(&mut self) -> Option<Hash> {
        if self.input.number(1)? != usize::from(op::PROTO) {
            return None;
        }
        self.input.take(1)?;
        loop {
            self.step += 1;
            match self.input.number(1)? as u8 {
                op::STOP => break,
                opcode => self.execute(opcode)?,
            }
        }
        let is_whole = self.stack.len() == 1 && self.input.take(1).is_none() && self.buffers.len() == 0;
        is_whole.then(|| self.stack[0].hash)
    }

    fn execute(&mut self, opcode: u8) -> Option<()> {
        use op::*;
        match opcode {
            FRAME => drop(self.input.take(8)?),
            // Whether an array can be written to depends on where it came from, not on its value.
            READONLY_BUFFER => {}
            MARK => self.marks.push(self.stack.len()),
            MEMOIZE => self.memoize()?,
            BINGET => self.fetch(1)?,
            LONG_BINGET => self.fetch(4)?,

            NONE | NEWTRUE | NEWFALSE | EMPTY_TUPLE | EMPTY_LIST | EMPTY_DICT | EMPTY_SET => self.fixed(opcode, 0)?,
            BININT1 | EXT1 => self.fixed(opcode, 1)?,
            BININT2 | EXT2 => self.fixed(opcode, 2)?,
            BININT | EXT4 => self.fixed(opcode, 4)?,
            BINFLOAT => self.fixed(opcode, 8)?,
            LONG1 => self.counted(LONG4, 1)?,
            LONG4 => self.counted(LONG4, 4)?,
            SHORT_BINUNICODE => self.counted(BINUNICODE, 1)?,
            BINUNICODE => self.counted(BINUNICODE, 4)?,
            BINUNICODE8 => self.counted(BINUNICODE, 8)?,
            SHORT_BINBYTES => self.counted(BINBYTES, 1)?,
            BINBYTES => self.counted(BINBYTES, 4)?,
            BINBYTES8 | BYTEARRAY8 => self.counted(BINBYTES, 8)?,
            NEXT_BUFFER => {
                let buffer = self.buffers.next()?;
                self.push(Hash::of(BINBYTES, buffer));
            }

            TUPLE1 | BINPERSID => self.build(opcode, self.top(1)?)?,
            TUPLE2 | STACK_GLOBAL | REDUCE | NEWOBJ => self.build(opcode, self.top(2)?)?,
            TUPLE3 | NEWOBJ_EX => self.build(opcode, self.top(3)?)?,
            TUPLE | FROZENSET => self.marks.pop().and_then(|start| self.build(opcode, start))?,

            APPEND => self.change(APPENDS, self.top(1)?)?,
            SETITEM => self.change(SETITEMS, self.top(2)?)?,
            // What is popped still counts: that is how a state setter's call appears.
            BUILD | POP => self.change(opcode, self.top(1)?)?,
            APPENDS | SETITEMS | ADDITEMS | POP_MARK => {
                self.marks.pop().and_then(|start| self.change(opcode, start))?
            }
            _ => return None,
        }
        Some(())
    }

    fn push(&mut self, hash: Hash) {
        self.stack.push(Item { hash, memo: None });
    }

    /// Where the top `count` items start.
    fn top(&self, count: usize) -> Option<usize> {
        self.stack.len().checked_sub(count)
    }

    fn fixed(&mut self, kind: u8, size_bytes: usize) -> Option<()> {
        let bytes = self.input.take(size_bytes)?;
        self.push(Hash::of(kind, &bytes));
        Some(())
    }

    fn counted(&mut self, kind: u8, length_bytes: usize) -> Option<()> {
        let size_bytes = self.input.number(length_bytes)?;
        self.fixed(kind, size_bytes)
    }

    /// Takes the items from `start` off the stack, and folds them into `hash`.
    fn fold(&mut self, hash: Hash, kind: u8, start: usize) -> Option<Hash> {
        let items = self.stack.get(start..)?.iter();
        let hash = match kind {
            op::ADDITEMS | op::FROZENSET => items.fold(hash, |hash, item| hash.with_member(item.hash)),
            _ => items.fold(hash, |hash, item| hash.join(kind, item.hash)),
        };
        self.stack.truncate(start);
        Some(hash)
    }

    fn build(&mut self, kind: u8, start: usize) -> Option<()> {
        let hash = self.fold(Hash::of(kind, &[]), kind, start)?;
        self.push(hash);
        Some(())
    }

    /// Folds the items from `start` into the object under them.
    fn change(&mut self, kind: u8, start: usize) -> Option<()> {
        let Some(target) = start.checked_sub(1) else {
            // A tuple that contains itself is built twice, and the first is thrown away.
            self.stack.clear();
            return matches!(kind, op::POP | op::POP_MARK).then_some(());
        };
        let hash = self.fold(self.stack.get(target)?.hash, kind, start)?;
        self.stack[target].hash = hash;
        if let Some(index) = self.stack[target].memo {
            let entry = &mut self.memo[index];
            (entry.hash, entry.last_change) = (hash, self.step);
            self.found_cycle |= entry.fetched;
            if self.completions.get(index) == Some(&self.step) {
                self.depth = self.depth.saturating_sub(1);
            }
        }
        Some(())
    }

    fn memoize(&mut self) -> Option<()> {
        let (index, item) = (self.memo.len(), self.stack.last_mut()?);
        item.memo = Some(index);
        self.memo.push(MemoEntry { hash: item.hash, fetched: false, last_change: 0, depth: self.depth });
        self.depth += usize::from(self.is_unfinished(index));
        Some(())
    }

    fn fetch(&mut self, index_bytes: usize) -> Option<()> {
        let index = self.input.number(index_bytes)?;
        let is_unfinished = self.is_unfinished(index);
        let entry = self.memo.get_mut(index)?;
        entry.fetched = true;
        // An object that contains itself has no hash yet, so it is known by how far out it is.
        let distance = self.depth.wrapping_sub(entry.depth) as u64;
        let hash = if is_unfinished { Hash::of(op::BINGET, &distance.to_le_bytes()) } else { entry.hash };
        self.stack.push(Item { hash, memo: Some(index) });
        Some(())
    }

    fn is_unfinished(&self, index: usize) -> bool {
        self.completions.get(index).is_some_and(|completion| *completion > self.step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(pickle: &[u8]) -> Digest {
        digest(&[pickle], &[])
    }

    #[test]
    fn one_object_twice_equals_two_equal_objects() {
        // [x, x] and [[1], [1]], for x = [1]; then [[1], [2]].
        let shared = of(b"\x80\x05\x95\x0c\x00\x00\x00\x00\x00\x00\x00]\x94\x28]\x94K\x01ah\x01e\x2e");
        assert_eq!(shared, of(b"\x80\x05\x95\x0f\x00\x00\x00\x00\x00\x00\x00]\x94\x28]\x94K\x01a]\x94K\x01ae\x2e"));
        assert_ne!(shared, of(b"\x80\x05\x95\x0f\x00\x00\x00\x00\x00\x00\x00]\x94\x28]\x94K\x01a]\x94K\x02ae\x2e"));
    }

    #[test]
    fn order_counts_in_a_list_but_not_in_a_set() {
        // {0, 8} and {8, 0}; then the same as lists.
        assert_eq!(
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00\x8f\x94\x28K\x00K\x08\x90\x2e"),
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00\x8f\x94\x28K\x08K\x00\x90\x2e")
        );
        assert_ne!(
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94\x28K\x00K\x08e\x2e"),
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94\x28K\x08K\x00e\x2e")
        );
    }

    #[test]
    fn cycles_of_different_shapes_differ() {
        // a = [a, []] and b = [[], b]; then c = [[c]] and [d], for d = [d].
        assert_ne!(
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94\x28h\x00]\x94e\x2e"),
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94\x28]\x94h\x00e\x2e")
        );
        assert_ne!(
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94]\x94h\x00aa\x2e"),
            of(b"\x80\x05\x95\x09\x00\x00\x00\x00\x00\x00\x00]\x94]\x94h\x01aa\x2e")
        );
    }

    #[test]
    fn frames_and_pieces_do_not_count_and_a_cut_pickle_is_still_hashed() {
        let pickle =
            b"\x80\x05\x95\x13\x00\x00\x00\x00\x00\x00\x00\x8c\x04text\x94G@\x04\x00\x00\x00\x00\x00\x00\x86\x94\x2e";
        let unframed = [&pickle[..2], &pickle[11..]];
        assert_eq!(digest(&unframed, &[]), of(pickle));
        for cut in 0..pickle.len() {
            assert_eq!(digest(&[&pickle[..cut], &pickle[cut..]], &[]), of(pickle));
            assert_ne!(of(&pickle[..cut]), of(pickle));
        }
    }
}
