//! Sends shard messages in advance of their save, so that their reader learns of the save as soon as this shard does.
//!
//! The shard's copies tell the reader directly that they have the log. A shard message then takes one round trip, where
//! the save and the journey took one and a half. That costs packets and connections, so it is rationed, and it is only
//! ever a shortcut: the mailer sends the same shard messages as usual, and the reader takes whichever come first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use upwell_protocol::{AdvanceMessageBatch, Duration, Message, MessageBatch, Peer, ShardId, Time};

use super::messenger::Messenger;
use super::shard_log::ShardLog;
use crate::context::Context;

/// Where saves are quicker than this, half a round trip is not worth the packets.
const SLOW_SAVE: Duration = Duration::from_micros(1_500);
/// Few enough that sending them twice costs next to nothing.
const MAX_BYTES: usize = 4 << 10;
/// One message batch goes in advance in each such time, on average. A shard that writes more is short of cores, not of
/// time.
const MESSAGE_BATCH_GAP: Duration = Duration::from_millis(2);
const MAX_BURST_MESSAGE_BATCHES: u32 = 16;
/// This bounds the connections that the shard's copies must open.
const MAX_READERS: usize = 16;
/// A shard that has not been written to for this long gives up its place among those. Beside such pauses, half a
/// round trip is nothing. On a long path the same holds only of a pause of so many saves.
const READER_LIFETIME: Duration = Duration::from_millis(250);
const READER_LIFETIME_SAVES: u32 = 64;
/// A reader is regular after so many message batches with no such pause. A passing exchange is not worth the
/// connections.
const REGULAR_MESSAGE_BATCHES: u8 = 6;

#[derive(Default)]
pub(crate) struct Advances {
    /// The shards to which awaited shard messages have been written since the last flush.
    written_to: BTreeSet<ShardId>,
    /// With when each was last written to, and how often it has been.
    readers: BTreeMap<ShardId, (Time, u8)>,
    /// When the message batches so far would all have gone, at one in each [`MESSAGE_BATCH_GAP`].
    paid_off_at: Time,
    /// These wait for this node's own disk, which is part of the save too.
    waiting: VecDeque<(Peer, AdvanceMessageBatch)>,
}

impl Advances {
    pub fn handle_posted(&mut self, to: ShardId) {
        self.written_to.insert(to);
    }

    /// Call once the shard log has had its chance to flush.
    pub fn poll(&mut self, cx: &mut Context, shard_log: &ShardLog, messenger: &Messenger) {
        while shard_log.is_flushed()
            && let Some(to) = self.written_to.pop_first()
        {
            // The copies know nothing of what is held.
            let is_apt = shard_log.stopwatch.mean() >= SLOW_SAVE && shard_log.held().is_none();
            if is_apt && self.is_regular(cx.now, to, shard_log.stopwatch.mean()) {
                let advance = self.prepare(cx, shard_log, to, messenger.saved_shard_messages(to));
                self.waiting.extend(advance);
            }
        }
        while let Some((reader, advance)) =
            self.waiting.pop_front_if(|(_, advance)| cx.copies.is_durable_here(shard_log.shard, advance.condition.at))
        {
            if !shard_log.is_saved(advance.condition.at.lsn) {
                cx.outbox.send(reader.address, Message::AdvanceMessageBatch(advance.into()));
            }
        }
    }

    fn is_regular(&mut self, now: Time, to: ShardId, save_time: Duration) -> bool {
        let life = READER_LIFETIME.max(save_time * READER_LIFETIME_SAVES);
        self.readers.retain(|_, (written_at, _)| now - *written_at < life);
        if self.readers.len() == MAX_READERS && !self.readers.contains_key(&to) {
            return false;
        }
        let (written_at, message_batches) = self.readers.entry(to).or_default();
        (*written_at, *message_batches) = (now, message_batches.saturating_add(1));
        *message_batches >= REGULAR_MESSAGE_BATCHES
    }

    fn prepare(
        &mut self,
        cx: &mut Context,
        shard_log: &ShardLog,
        to: ShardId,
        saved: u64,
    ) -> Option<(Peer, AdvanceMessageBatch)> {
        let reader = cx.view.primary(to).filter(|it| *it != cx.outbox.me && cx.outbox.bypasses.via(*it).is_none())?;
        let channel = shard_log.tables().shard_outbox().channel(to)?;
        let first = saved.max(channel.acknowledged);
        let unsaved = channel.outbox.range((first - channel.acknowledged) as usize..);
        let fits =
            unsaved.clone().try_fold(MAX_BYTES, |room, shard_message| room.checked_sub(shard_message.len())).is_some();
        let is_in_ration = self.paid_off_at < cx.now + MESSAGE_BATCH_GAP * MAX_BURST_MESSAGE_BATCHES
            && self.waiting.len() < MAX_BURST_MESSAGE_BATCHES as usize;
        if first == channel.written() || !fits || !is_in_ration {
            return None;
        }
        let condition = cx.copies.call_witnesses(cx.now, shard_log.shard, reader.address)?;
        self.paid_off_at = self.paid_off_at.max(cx.now) + MESSAGE_BATCH_GAP;
        let shard_messages: Vec<Bytes> = unsaved.cloned().collect();
        let message_batch = MessageBatch {
            from: shard_log.shard,
            to,
            view: cx.view.version,
            acknowledged: 0,
            first,
            shard_messages,
            inquiry: None,
        };
        Some((reader, AdvanceMessageBatch { message_batch, condition }))
    }
}
