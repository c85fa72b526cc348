//! Has a stopped member make many system calls in one run. Each by itself would wait twice for a core.
//!
//! For that moment the end of its vDSO has a loop, and the top of its first stack a table. No code of its own runs.

use std::ffi::c_long;
use std::io;

use super::tracee::{Memory, Tracee};
use crate::{arch, maps};

/// In the place of an argument, it stands for the address of the answer.
pub const ANSWER: usize = usize::MAX;
/// The table then fits in any stack.
const MAX_THREADS: usize = 64;
const WORD_BYTES: usize = size_of::<usize>();

/// As [`arch::asking_code`] has it.
type Entry = [usize; 9];

/// A call that changes nothing, waits for nothing, and writes four words at most.
pub struct Question(pub c_long, pub [usize; 4]);

pub struct Answer {
    pub result: usize,
    pub words: [usize; 4],
}

/// Each thread has one question at least. Gives their answers in the same order.
pub fn ask(
    memory: &Memory,
    stack_top: usize,
    questions: &[(&Tracee, Vec<Question>)],
) -> io::Result<Vec<io::Result<Answer>>> {
    let (code, mut answers) = (arch::asking_code(), Vec::new());
    let code_at = maps::vdso(&memory.mappings).end - code.len();
    for some in questions.chunks(MAX_THREADS) {
        let all = some.iter().flat_map(|(_, its)| its);
        let table_at = stack_top - all.clone().count() * size_of::<Entry>();
        let entries = all.zip((table_at..).step_by(size_of::<Entry>())).flat_map(|(it, at)| it.entry_at(at));
        let table: Vec<u8> = entries.flat_map(usize::to_ne_bytes).collect();
        let work = || run(memory, code_at, table_at, some).and_then(|()| memory.read(table_at, table.len()));
        let filled = lend(memory, code_at, code, || lend(memory, table_at, &table, work))?;
        let words: Vec<usize> = filled.as_chunks().0.iter().map(|word| usize::from_ne_bytes(*word)).collect();
        answers.extend(words.as_chunks().0.iter().map(Answer::of));
    }
    Ok(answers)
}

fn lend<T>(memory: &Memory, at: usize, contents: &[u8], work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let before = memory.read(at, contents.len())?;
    let outcome = memory.write(at, contents).and_then(|()| work());
    memory.write(at, &before).and(outcome)
}

/// Whatever becomes of one thread, all have stopped again by the end.
fn run(memory: &Memory, code_at: usize, mut table_at: usize, questions: &[(&Tracee, Vec<Question>)]) -> io::Result<()> {
    let mut started = Vec::new();
    for (thread, its) in questions {
        let outcome = thread.run_from(code_at, &[0, 0, 0, 0, table_at, its.len()]);
        table_at += its.len() * size_of::<Entry>();
        started.push(outcome.map(|()| (thread, table_at - size_of::<Entry>() + WORD_BYTES)));
    }
    let is_done = |mark| memory.read(mark, WORD_BYTES).is_ok_and(|it| it == usize::MAX.to_ne_bytes());
    let stop = |(thread, mark): (&&Tracee, usize)| thread.stop_once(|| is_done(mark));
    let outcomes: Vec<_> = started.into_iter().map(|it| it.and_then(stop)).collect();
    outcomes.into_iter().collect()
}

impl Question {
    fn entry_at(&self, at: usize) -> Entry {
        let [first, second, third, fourth] = self.1.map(|it| if it == ANSWER { at + 5 * WORD_BYTES } else { it });
        [self.0 as usize, first, second, third, fourth, 0, 0, 0, 0]
    }
}

impl Answer {
    fn of(&[result, _, _, _, _, words @ ..]: &Entry) -> io::Result<Self> {
        match result as isize {
            error @ -4095..0 => Err(io::Error::from_raw_os_error(-error as i32)),
            _ => Ok(Answer { result, words }),
        }
    }
}
