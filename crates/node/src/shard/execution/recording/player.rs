//! Stands in for a node: gives one worker the orders and the answers that are in a recording, and carries nothing out.

use std::collections::VecDeque;

use bytes::Bytes;
use upwell_protocol::session::{
    Finish, InputStream, Notice, Op, PutKind, Reply, Request, Run, VALUES_PER_REPLY, is_race,
};
use upwell_protocol::{CallerId, Digest, Epoch, Failure, Map, NodeId, ObjectId, TaskId, Value};
use upwell_store::tables::{Answer, Progress, Step};

use super::Past;
use crate::shard::execution::Matcher;
use crate::shard::sessions::digest_of_wait;

/// What is to be done next.
#[derive(Debug)]
pub enum Cue {
    Reply(Reply),
    /// For the person who is debugging.
    Show(Notice),
    /// The step has finished.
    End,
    /// It cannot, for this reason.
    GiveUp(String),
}

pub struct Player {
    caller: CallerId,
    failed: TaskId,
    cursors: Map<TaskId, Cursor>,
    values: Map<ObjectId, Value>,
    /// Gets of values that were not kept.
    waiting: Vec<(u64, Vec<ObjectId>)>,
    has_differed: bool,
    /// The orders that follow a checkpoint. A worker that turns into an image would lose them.
    held_back: Vec<Reply>,
    cues: VecDeque<Cue>,
}

/// How far a step has got through its history.
struct Cursor {
    step: Step,
    input_stream: InputStream,
    matcher: Matcher,
    /// Its history is whole. Other steps were still running, and may get further this time.
    is_over: bool,
}

impl Cursor {
    fn new(step: Step, is_over: bool) -> Self {
        Cursor { matcher: Matcher::new(&step.history), step, input_stream: InputStream::MAIN, is_over }
    }

    fn expects(&mut self, question: Digest) -> bool {
        self.matcher.expects(&self.step.history, self.input_stream, question)
    }

    fn recall(&mut self, question: Digest) -> Option<Answer> {
        Some(self.matcher.claim(&self.step.history, self.input_stream, question)?.answer.clone())
    }

    fn pass_next(&mut self) -> Option<Answer> {
        let input_stream = Some(self.input_stream).filter(|input_stream| *input_stream == InputStream::MAIN)?;
        Some(self.matcher.claim_any(&self.step.history, input_stream)?.answer.clone())
    }
}

impl Player {
    pub fn new(node: NodeId, failed: TaskId, Past { restore, steps, background, turns, values }: Past) -> Self {
        // No real caller has this epoch, so what the worker names is never taken for something recorded.
        let caller = CallerId { shard: node.shard(), epoch: Epoch(u32::MAX), serial: 1 };
        let mut replies = vec![Reply::Welcome { caller, node, applied: 0, saves: false, boot: None }];
        let (skipped, steps): (Vec<_>, Vec<_>) = steps.into_iter().partition(|step| step.progress == Progress::Skipped);
        if !turns.is_empty() {
            replies.push(Reply::Turns { pieces: turns, skipped: skipped.iter().map(|step| step.spec.id).collect() });
        }
        let is_restored = restore.is_some();
        replies.extend(restore.map(|(spec, checkpoint)| Reply::Restore {
            spec,
            checkpoint,
            gpus: Vec::new(),
            has_retained_log: false,
        }));
        let first_step = if is_restored { replies.len() } else { usize::MAX };
        let mut cursors = Map::from_iter(background.map(|step| (caller.background(), Cursor::new(step, false))));
        for mut step in steps {
            let (task, finished) = (step.spec.id, step.progress != Progress::Open);
            if !step.spec.deterministic {
                // It is never said to have caught up, since it would then draw its inputs afresh.
                let inputs = Bytes::from(std::mem::take(&mut step.inputs));
                replies.push(Reply::Replay {
                    task,
                    inputs,
                    has_history: true,
                    sees_marker: false,
                    yielded: 0,
                    items: Vec::new(),
                });
            }
            let spec = if step.is_cut { step.spec.without_arguments().into() } else { step.spec.clone() };
            let needed = spec.needs.iter().map(|id| values[id].clone()).collect();
            let (derivable, gpus, deferrable) = Default::default();
            let run = Run { spec, values: needed, replaying: true, finished, derivable, gpus, deferrable };
            replies.push(Reply::Run(run));
            cursors.insert(task, Cursor::new(step, finished || task == failed));
        }
        let held_back = replies.split_off(first_step.min(replies.len()));
        let (waiting, has_differed) = Default::default();
        Player {
            caller,
            failed,
            cursors,
            values,
            waiting,
            has_differed,
            held_back,
            cues: replies.into_iter().map(Cue::Reply).collect(),
        }
    }

    pub fn poll(&mut self) -> Option<Cue> {
        self.cues.pop_front()
    }

    pub fn handle(&mut self, Request { number, within, confirm, op }: Request) {
        match op {
            Op::Submit { spec, digest, .. } => {
                self.make(number, within, spec.id, digest, &format!("call of {}", spec.label))
            }
            Op::Put { kind: PutKind::Input | PutKind::File, .. } => {}
            Op::Put { id, value, digest, .. } => {
                self.values.insert(id.result(0), value);
                self.make(number, within, id, digest, "put");
            }
            Op::Get(objects) => self.get(number, within, objects),
            Op::Wait { objects, count, timeout, until_error, .. } => {
                let count = objects.len().min(count as usize);
                let is_choice = count < objects.len() || timeout.is_some() || until_error;
                self.wait(number, within.filter(|_| is_choice), &objects, count, until_error);
            }
            Op::AwaitRoom { .. } | Op::IsCall(_) | Op::IsNextInHistory(_) | Op::KeepGpus(_) | Op::MayRecord(_) => {
                self.reply(Reply::Ready { number, indices: Vec::new() })
            }
            Op::FindReference { proposed: id, .. } => self.reply(Reply::Identity { number, id, replaying: false }),
            Op::Describe | Op::ListMembers | Op::ListLatestMembers => {
                self.reply(Reply::Cluster { number, nodes: Vec::new(), shards: Vec::new() })
            }
            Op::InputStream(input_stream) => {
                self.cursor(within).into_iter().for_each(|cursor| cursor.input_stream = input_stream)
            }
            Op::Finish(finish) => within.into_iter().for_each(|task| self.finish(task, finish.clone())),
            Op::Notify { notice, .. } => self.cues.extend(notice.shown().map(Cue::Show)),
            Op::AwaitSave => self.reply(Reply::SavedAsOf(number)),
            Op::Restored => self.cues.extend(self.held_back.drain(..).map(Cue::Reply)),
            Op::EndCheckpoint(_) => self.reply(Reply::Checkpointed { is_kept: false }),
            Op::Diverge { reason } => self.note_difference(reason),
            Op::Exit { reason } => self.cues.push_back(Cue::GiveUp(reason)),
            Op::Warn { warning, .. } if !self.held_back.is_empty() => {
                self.cues.push_back(Cue::Show(Notice::Warning(warning.text)))
            }
            Op::Unfit | Op::UnfitBut(_) => self
                .cues
                .push_back(Cue::GiveUp("this machine cannot restore its snapshot, so use one like its node".into())),
            Op::Outdated => self.cues.push_back(Cue::GiveUp("its worker has loaded the wrong modules".into())),
            _ => {}
        }
        if confirm {
            self.reply(Reply::Saved(number));
        }
    }

    fn reply(&mut self, reply: Reply) {
        self.cues.push_back(Cue::Reply(reply));
    }

    fn cursor(&mut self, step: Option<TaskId>) -> Option<&mut Cursor> {
        self.cursors.get_mut(&step?)
    }

    fn note_difference(&mut self, what: String) {
        if !std::mem::replace(&mut self.has_differed, true) {
            let text = format!("From here on this run differs from the one that failed: {what}.");
            self.cues.push_back(Cue::Show(Notice::Warning(text)));
        }
    }

    /// A request that differs is given the answer of the one in its place, which is what someone trying a fix wants.
    fn answer(&mut self, step: Option<TaskId>, question: Digest, what: &str) -> Option<Answer> {
        let cursor = self.cursor(step)?;
        if let Some(answer) = cursor.recall(question) {
            return Some(answer);
        }
        let (other, label) = (cursor.pass_next(), cursor.step.spec.label.clone());
        if other.is_some() || cursor.is_over {
            self.note_difference(format!("{label} makes a {what} that it did not make then, or with other arguments"));
        }
        other
    }

    fn make(&mut self, number: u64, within: Option<TaskId>, proposed: TaskId, question: Digest, what: &str) {
        let id = if let Some(Answer::Made(id)) = self.answer(within, question, what) { id } else { proposed };
        if self.cursor(within).is_some() || within == Some(self.caller.background()) {
            self.reply(Reply::Identity { number, id, replaying: true });
        }
    }

    fn get(&mut self, number: u64, within: Option<TaskId>, objects: Vec<ObjectId>) {
        let met_an_error = digest_of_wait(&objects, objects.len(), true);
        if is_race(&objects) && self.cursor(within).is_some_and(|cursor| cursor.expects(met_an_error)) {
            return self.reply(Reply::Ready { number, indices: Vec::new() });
        }
        let is_sure_of_an_answer = self.cursor(within).is_none_or(|cursor| cursor.is_over);
        for id in &objects {
            if !self.values.contains_key(id) && is_sure_of_an_answer {
                self.note_difference("it reads a value that was not kept, being too large or unread then".into());
                self.values.insert(*id, Failure::Expired.into());
            }
        }
        self.waiting.push((number, objects));
        self.answer_gets();
    }

    fn answer_gets(&mut self) {
        let Player { waiting, values, cues, .. } = self;
        for (number, objects) in waiting.extract_if(.., |(_, objects)| objects.iter().all(|id| values.contains_key(id)))
        {
            let values = objects.iter().take(VALUES_PER_REPLY).map(|id| values[id].clone()).collect();
            cues.push_back(Cue::Reply(Reply::Values { number, values }));
        }
    }

    fn wait(&mut self, number: u64, chooser: Option<TaskId>, objects: &[ObjectId], count: usize, until_error: bool) {
        let chooser = chooser.filter(|step| *step != self.caller.background());
        let indices = match self.answer(chooser, digest_of_wait(objects, count, until_error), "wait") {
            Some(Answer::Ready(indices)) if indices.iter().all(|index| (*index as usize) < objects.len()) => indices,
            _ => {
                let mut indices: Vec<_> = (0..objects.len() as u32).collect();
                indices.sort_by_key(|index| !self.values.contains_key(&objects[*index as usize]));
                indices.truncate(count);
                indices.sort_unstable();
                indices
            }
        };
        self.reply(Reply::Ready { number, indices });
    }

    fn finish(&mut self, task: TaskId, finish: Finish) {
        if task == self.failed {
            return self.cues.push_back(Cue::End);
        }
        if let Some(Cursor { step, .. }) = self.cursors.remove(&task)
            && matches!(step.progress, Progress::Finished(digest) if digest != finish.digest)
        {
            self.note_difference(format!("an earlier call of {} gives another reply", step.spec.label));
        }
    }
}
