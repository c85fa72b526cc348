//! An unpickler that builds something other than Python's objects.

use upwell_protocol::Digest;

use super::{Hash, input::Input, op};

/// Begins a [stand-in](super::stand_in). It is as unlikely in a user's bytes as any other sixteen random ones.
pub(super) const STAND_IN_PREFIX: &[u8] = b"\xf3\x1c\x9a\x07\xd2\x6b\x48\xe5\xb1\x30\x7e\xc4\x59\x8d\xa6\x12";

/// What a [`Machine`] builds. An object is a label, and the parts that are then put into it.
pub(super) trait Heap {
    type Object: Copy;

    fn make(&mut self, label: Hash) -> Self::Object;

    fn add(&mut self, whole: Self::Object, kind: u8, part: Self::Object) -> Self::Object;

    /// An object has changed since it was put into another. Returns whether there is any point in going on.
    fn handle_cycle(&mut self) -> bool;
}

/// An object is just its hash, which is enough until one contains itself.
#[derive(Default)]
pub(super) struct Hashes {
    pub found_cycle: bool,
}

impl Heap for Hashes {
    type Object = Hash;

    fn make(&mut self, label: Hash) -> Hash {
        label
    }

    fn add(&mut self, whole: Hash, kind: u8, part: Hash) -> Hash {
        whole.with_part(kind, part)
    }

    fn handle_cycle(&mut self) -> bool {
        self.found_cycle = true;
        false
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Plain,
    StandIn,
    /// Arguments that begin with a stand-in.
    StandInArguments,
    /// Two arguments, of which the first came from this place in the memo. And then the result of a call with them.
    About(usize),
}

#[derive(Clone, Copy)]
struct Item<Object> {
    object: Object,
    role: Role,
    memo: Option<usize>,
}

struct MemoEntry<Object> {
    item: Item<Object>,
    fetched: bool,
}

pub(super) struct Machine<'a, H: Heap> {
    input: Input<'a>,
    buffers: std::slice::Iter<'a, &'a [u8]>,
    heap: &'a mut H,
    stack: Vec<Item<H::Object>>,
    marks: Vec<usize>,
    memo: Vec<MemoEntry<H::Object>>,
}

impl<'a, H: Heap> Machine<'a, H> {
    pub fn new(stream: &'a [&'a [u8]], buffers: &'a [&'a [u8]], heap: &'a mut H) -> Self {
        Machine {
            input: Input::new(stream),
            buffers: buffers.iter(),
            heap,
            stack: Vec::with_capacity(16),
            marks: Vec::new(),
            memo: Vec::with_capacity(16),
        }
    }

    pub fn run(mut self) -> Option<H::Object> {
        if self.input.number(1)? != usize::from(op::PROTO) {
            return None;
        }
        self.input.take(1)?;
        loop {
            match self.input.number(1)? as u8 {
                op::STOP => break,
                opcode => self.execute(opcode)?,
            }
        }
        let is_whole = self.stack.len() == 1 && self.input.take(1).is_none() && self.buffers.len() == 0;
        is_whole.then(|| self.stack[0].object)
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
            SHORT_BINBYTES => self.short_bytes()?,
            BINBYTES => self.counted(BINBYTES, 4)?,
            BINBYTES8 | BYTEARRAY8 => self.counted(BINBYTES, 8)?,
            NEXT_BUFFER => {
                let buffer = self.buffers.next()?;
                self.push(Hash::of(BINBYTES, buffer), Role::Plain);
            }

            TUPLE2 => self.pair()?,
            REDUCE => self.call()?,
            TUPLE1 | BINPERSID => self.build(opcode, self.top(1)?, Role::Plain)?,
            STACK_GLOBAL | NEWOBJ => self.build(opcode, self.top(2)?, Role::Plain)?,
            TUPLE3 | NEWOBJ_EX => self.build(opcode, self.top(3)?, Role::Plain)?,
            TUPLE | FROZENSET => self.marks.pop().and_then(|start| self.build(opcode, start, Role::Plain))?,

            APPEND => self.change(APPENDS, self.top(1)?)?,
            SETITEM => self.change(SETITEMS, self.top(2)?)?,
            BUILD => self.change(opcode, self.top(1)?)?,
            APPENDS | SETITEMS | ADDITEMS => self.marks.pop().and_then(|start| self.change(opcode, start))?,
            POP => self.pop()?,
            POP_MARK => self.stack.truncate(self.marks.pop()?),
            _ => return None,
        }
        Some(())
    }

    fn push(&mut self, label: Hash, role: Role) {
        self.stack.push(Item { object: self.heap.make(label), role, memo: None });
    }

    /// Where the top `count` items start.
    fn top(&self, count: usize) -> Option<usize> {
        self.stack.len().checked_sub(count)
    }

    fn fixed(&mut self, kind: u8, size_bytes: usize) -> Option<()> {
        let bytes = self.input.take(size_bytes)?;
        self.push(Hash::of(kind, &bytes), Role::Plain);
        Some(())
    }

    fn counted(&mut self, kind: u8, length_bytes: usize) -> Option<()> {
        let size_bytes = self.input.number(length_bytes)?;
        self.fixed(kind, size_bytes)
    }

    fn short_bytes(&mut self) -> Option<()> {
        let size_bytes = self.input.number(1)?;
        let bytes = self.input.take(size_bytes)?;
        match bytes.strip_prefix(STAND_IN_PREFIX).and_then(|rest| rest.try_into().ok()) {
            Some(digest) => self.push(Digest(digest).into(), Role::StandIn),
            None => self.push(Hash::of(op::BINBYTES, &bytes), Role::Plain),
        }
        Some(())
    }

    fn pair(&mut self) -> Option<()> {
        let start = self.top(2)?;
        let first = self.stack[start];
        if first.role != Role::StandIn {
            return self.build(op::TUPLE2, start, first.memo.map_or(Role::Plain, Role::About));
        }
        self.replace(start, first.object, Role::StandInArguments);
        Some(())
    }

    fn call(&mut self) -> Option<()> {
        let start = self.top(2)?;
        let arguments = self.stack[start + 1];
        match arguments.role {
            Role::StandInArguments => self.replace(start, arguments.object, Role::Plain),
            role @ Role::About(_) => self.build(op::REDUCE, start, role)?,
            _ => self.build(op::REDUCE, start, Role::Plain)?,
        }
        Some(())
    }

    /// The call of a state setter counts. The first copy of an object that contains itself is thrown away.
    fn pop(&mut self) -> Option<()> {
        match &self.stack[..] {
            [.., object, call] if call.memo.is_none() && object.memo.map(Role::About) == Some(call.role) => {
                self.change(op::POP, self.top(1)?)
            }
            _ => self.stack.pop().map(drop),
        }
    }

    fn replace(&mut self, start: usize, object: H::Object, role: Role) {
        self.stack.truncate(start);
        self.stack.push(Item { object, role, memo: None });
    }

    fn build(&mut self, kind: u8, start: usize, role: Role) -> Option<()> {
        let blank = self.heap.make(Hash::of(kind, &[]));
        let object = self.stack.get(start..)?.iter().fold(blank, |whole, part| self.heap.add(whole, kind, part.object));
        self.replace(start, object, role);
        Some(())
    }

    /// Moves the items from `start` into the object under them.
    fn change(&mut self, kind: u8, start: usize) -> Option<()> {
        let (below, parts) = self.stack.split_at_mut_checked(start)?;
        let (whole, heap) = (below.last_mut()?, &mut *self.heap);
        whole.object = parts.iter().fold(whole.object, |whole, part| heap.add(whole, kind, part.object));
        if let Some(index) = whole.memo {
            let entry = &mut self.memo[index];
            entry.item.object = whole.object;
            if entry.fetched && !heap.handle_cycle() {
                return None;
            }
        }
        self.stack.truncate(start);
        Some(())
    }

    fn memoize(&mut self) -> Option<()> {
        let item = self.stack.last_mut()?;
        item.memo = Some(self.memo.len());
        self.memo.push(MemoEntry { item: *item, fetched: false });
        Some(())
    }

    fn fetch(&mut self, index_bytes: usize) -> Option<()> {
        let entry = self.memo.get_mut(self.input.number(index_bytes)?)?;
        entry.fetched = true;
        self.stack.push(entry.item);
        Some(())
    }
}
