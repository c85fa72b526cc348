//! One step's inputs: those that earlier attempts recorded, and those that this one adds.
//!
//! They are kept by the place in the code that read them, and not in one sequence. A process that has yet to import a
//! module or to fill a cache reads more than one that has, and that must not shift what the rest of the step is given.

use std::time::Instant;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use upwell_protocol::{Map, Set, codec};
use xxhash_rust::xxh3::xxh3_64;

use super::burst::Burst;
use super::pace::Pace;
use super::timeline::{Anchor, Clock};
use super::track::{Bookmark, Track};

const PIECE_BYTES: usize = 256 << 10;
/// A step that reads this much between two outputs is recorded no further.
const MAX_FRESH_BYTES: usize = 64 << 20;

/// A place in the code, and what it reads. It is the same in every process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Site(pub u64);

impl Site {
    pub fn of(parts: &impl Serialize) -> Self {
        Site(xxh3_64(&codec::encode(parts)))
    }
}

/// A track's input stream and site.
pub type Key = (u64, Site);

const ANCHORS: Key = (0, Site(0));
/// Has an entry if some inputs were not recorded.
const GAP: Key = (0, Site(1));
/// Has an entry for each time that the input log was saved ahead of a change to the outside world.
const SAVES: Key = (0, Site(2));

/// The input stream of all that native code reads from clocks. An allocator reads them as it pleases, so what is left
/// of these tracks says nothing about how far a replay has come.
const NATIVE: u64 = u64::MAX;
/// The same for other inputs that a replay may have no need of, as when a library has cached them.
const ASIDE: u64 = u64::MAX - 1;

#[derive(Serialize, Deserialize)]
pub struct Chunk {
    key: Key,
    offset: usize,
    bytes: Bytes,
}

#[derive(Default)]
pub struct InputLog {
    tracks: Map<Key, Track>,
    /// Those that have something to be logged.
    changed: Vec<Key>,
    fresh_bytes: usize,
    /// So many of those only say that appends were made, or were no news to them.
    pub appended_bytes: usize,
    /// For each input stream, how many of its tracks have more to replay.
    unread: Map<u64, usize>,
    /// What is yet to be decoded.
    past: Vec<u8>,
    is_anchored: bool,
    /// What the wall clock and the monotonic one last showed in the replay, and when.
    shown: [Option<(i64, Instant)>; 2],
    paces: Map<Key, Pace>,
    bursts: Map<Key, Burst>,
    /// Their entries say only that a change was made.
    pub change_sites: Set<Site>,
    pub has_gap: bool,
    /// As its last save said.
    pub has_marker: bool,
    /// Its past comes from its node's log, whose end may have reached no other machine yet.
    pub may_be_unsaved: bool,
}

/// Where an input log stood at a savepoint.
#[derive(Serialize, Deserialize)]
pub struct Cursor {
    tracks: Vec<(Key, Bookmark)>,
    paces: Vec<(Key, Pace)>,
    anchor: Anchor,
    has_gap: bool,
}

fn count((input_stream, _): Key) {
    (![NATIVE, ASIDE].contains(&input_stream)).then(super::tally::add);
}

/// The track that says which of a clock's readings were estimated.
fn estimates_of((input_stream, site): Key) -> Key {
    (input_stream, Site(!site.0))
}

/// An earlier attempt got as far as this.
fn shown_by(anchor: Anchor) -> [Option<(i64, Instant)>; 2] {
    Clock::Monotonic.pass(anchor.monotonic_ns);
    [anchor.wall_ns, anchor.monotonic_ns].map(|time_ns| Some((time_ns, Instant::now())))
}

impl From<Cursor> for InputLog {
    fn from(Cursor { tracks, paces, anchor, has_gap }: Cursor) -> Self {
        let tracks = tracks.into_iter().map(|(key, bookmark)| (key, bookmark.into())).collect();
        let (shown, paces) = (shown_by(anchor), paces.into_iter().collect());
        let mut input_log = InputLog { tracks, shown, paces, has_gap, ..InputLog::default() };
        input_log.count_unread();
        input_log
    }
}

impl InputLog {
    pub fn cursor(&mut self) -> Cursor {
        self.close_bursts();
        let tracks = self.tracks.iter_mut().map(|(key, track)| (*key, track.bookmark())).collect();
        let paces = self.paces.iter().map(|(key, pace)| (*key, *pace)).collect();
        Cursor { tracks, paces, anchor: Anchor::now(), has_gap: self.has_gap }
    }

    pub fn add_past(&mut self, bytes: &[u8]) {
        self.past.extend(bytes);
        self.may_be_unsaved |= !bytes.is_empty();
    }

    /// Call once all of the past has come. It does nothing a second time.
    pub fn decode(&mut self) {
        if self.past.is_empty() {
            return;
        }
        let past = std::mem::take(&mut self.past);
        let mut rest = &past[..];
        while let Ok((Chunk { key, offset, bytes }, more)) = codec::decode_first(rest) {
            self.tracks.entry(key).or_default().load(offset, &bytes);
            rest = more;
        }
        self.has_gap |= self.tracks.entry(GAP).or_default().recall_flag().is_some();
        let anchors = self.tracks.entry(ANCHORS).or_default();
        while let Some(anchor) = anchors.recall_bytes().and_then(|bytes| codec::decode::<Anchor>(&bytes).ok()) {
            let shown = shown_by(anchor);
            if self.shown[0].is_none() {
                self.shown = shown;
            }
        }
        self.count_unread();
    }

    fn count_unread(&mut self) {
        self.unread.clear();
        for ((input_stream, _), _) in self.tracks.iter().filter(|(_, track)| track.has_past()) {
            *self.unread.entry(*input_stream).or_default() += 1;
        }
    }

    pub fn has_past(&mut self, key: Key) -> bool {
        self.decode();
        self.tracks.get(&key).is_some_and(Track::has_past)
    }

    pub fn recall<T>(&mut self, key: Key, read: impl FnOnce(&mut Track) -> Option<T>) -> Option<T> {
        let unread = self.unread.get_mut(&key.0).filter(|unread| **unread > 0)?;
        let track = self.tracks.get_mut(&key).filter(|track| track.has_past())?;
        count(key);
        let entry = read(track);
        *unread -= usize::from(!track.has_past());
        entry
    }

    /// The entry replaces whatever of the track has not been replayed.
    pub fn record(&mut self, key: Key, write: impl FnOnce(&mut Track)) {
        crate::ON_INPUT.get().inspect(|hook| hook());
        count(key);
        if self.fresh_bytes > MAX_FRESH_BYTES && key != GAP {
            return self.leave_gap();
        }
        let track = self.tracks.entry(key).or_default();
        if !std::mem::replace(&mut track.is_changed, true) {
            self.changed.push(key);
        }
        if track.has_past() {
            track.discard_past();
            self.unread.entry(key.0).and_modify(|unread| *unread -= 1);
        }
        let before = track.fresh_bytes();
        write(track);
        self.fresh_bytes += track.fresh_bytes() - before;
    }

    /// The entry that an earlier attempt left, if any. Otherwise this one is recorded.
    pub fn recall_or_record_aside(&mut self, (input_stream, site): Key, entry: &[u8]) -> Option<Bytes> {
        let key = (ASIDE, Site(site.0 ^ input_stream));
        let past = self.recall(key, Track::recall_bytes);
        if past.is_none() {
            self.record(key, |track| track.record_bytes(entry));
        }
        past
    }

    /// Call just before the input log is saved for the sake of a change to the outside world.
    pub fn note_save(&mut self) {
        // A replay makes no saves for the changes that it finds in the log, so those of earlier attempts stay unread.
        if !self.has_save_ahead() {
            self.record(SAVES, |track| track.record_flag(true));
        }
    }

    /// Whether an earlier attempt went on from here to change the outside world.
    pub fn has_save_ahead(&self) -> bool {
        self.tracks.get(&SAVES).is_some_and(Track::has_past)
    }

    /// The same, and this one has yet to come that far.
    pub fn has_changes_ahead(&self) -> bool {
        self.has_save_ahead() && self.has_unread()
    }

    /// The step has read something that is not in the input log.
    fn leave_gap(&mut self) {
        crate::worker::footprint::note_unrecorded();
        if !std::mem::replace(&mut self.has_gap, true) {
            self.record(GAP, |track| track.record_flag(true));
        }
    }

    /// While the step `lags` behind its earlier attempts, the present would be later than times that it has yet to be
    /// shown. A reading may be estimated only if it `is_in_a_row` with the last at this key, with none by anybody else
    /// between.
    pub fn read_clock(&mut self, key: Key, clock: Clock, lags: bool, is_in_a_row: bool) -> i64 {
        if let Some(time_ns) = self.recall_estimate_within_run(key) {
            return time_ns;
        }
        let shown = self.shown.get(clock as usize).copied().flatten().filter(|_| lags);
        let now_ns = shown.map_or_else(|| clock.now_ns(), |(time_ns, at)| time_ns + at.elapsed().as_nanos() as i64);
        let (time_ns, is_replayed) = self.read_paced(key, now_ns, Pace::may_estimate, is_in_a_row);
        if is_replayed {
            self.shown.get_mut(clock as usize).into_iter().for_each(|shown| *shown = Some((time_ns, Instant::now())));
            clock.pass(time_ns);
        } else if matches!(clock, Clock::Wall | Clock::Monotonic) && !std::mem::replace(&mut self.is_anchored, true) {
            let anchor = codec::encode(&Anchor::now());
            self.record(ANCHORS, |track| track.record_bytes(&anchor));
        }
        time_ns
    }

    /// Nearly all of a replayed busy loop's readings are such. No clock need be read or moved on for one, since another
    /// follows.
    fn recall_estimate_within_run(&mut self, key: Key) -> Option<i64> {
        self.unread.get(&key.0).filter(|unread| **unread > 0)?;
        let pace = self.paces.get_mut(&key).filter(|pace| pace.may_estimate())?;
        self.tracks.get_mut(&estimates_of(key))?.recall_within_run(true).then(|| (count(key), pace.estimate()).1)
    }

    /// As [`InputLog::read_clock`], for one that native code has read as `now_ns`.
    pub fn read_native_clock(&mut self, (input_stream, site): Key, now_ns: i64, is_in_a_row: bool) -> i64 {
        let key = (NATIVE, Site(site.0 ^ input_stream));
        self.bursts.remove(&key).into_iter().for_each(|burst| self.close_burst(key, burst));
        // Only a burst makes new estimates.
        let (time_ns, is_replayed) = self.read_paced(key, now_ns, Pace::may_estimate_native, false);
        if is_in_a_row && !is_replayed {
            self.bursts.insert(key, Burst::open(site, self.paces[&key]));
        }
        time_ns
    }

    fn close_bursts(&mut self) {
        std::mem::take(&mut self.bursts).into_iter().for_each(|(key, burst)| self.close_burst(key, burst));
    }

    fn close_burst(&mut self, key: Key, burst: Burst) {
        let mut pace = self.paces.get(&key).copied().unwrap_or_default();
        for (time_ns, estimates) in burst.close() {
            if pace.may_estimate_native() {
                self.record(estimates_of(key), |track| track.record_flag(false));
            }
            if estimates > 0 {
                self.record(estimates_of(key), |track| track.record_flags(true, estimates));
            }
            self.record(key, |track| track.record_number(time_ns));
            pace.correct(time_ns);
            pace.skip(estimates);
        }
        self.paces.insert(key, pace);
    }

    /// Also says whether the reading is an earlier attempt's.
    fn read_paced(&mut self, key: Key, now_ns: i64, may_estimate: fn(&Pace) -> bool, is_in_a_row: bool) -> (i64, bool) {
        let (mut pace, estimates) = (self.paces.get(&key).copied().unwrap_or_default(), estimates_of(key));
        let was_estimated = may_estimate(&pace).then(|| self.recall(estimates, Track::recall_flag)).flatten();
        let is_estimated = was_estimated.unwrap_or(may_estimate(&pace) && is_in_a_row && pace.is_near(now_ns));
        if may_estimate(&pace) && was_estimated.is_none() {
            self.record(estimates, |track| track.record_flag(is_estimated));
        }
        let past_ns = if is_estimated { None } else { self.recall(key, Track::recall_number) };
        let time_ns = if is_estimated { pace.estimate() } else { past_ns.unwrap_or(now_ns) };
        if !is_estimated {
            if past_ns.is_none() {
                self.record(key, |track| track.record_number(time_ns));
            }
            pace.correct(time_ns);
        }
        self.paces.insert(key, pace);
        (time_ns, past_ns.is_some() || was_estimated == Some(true))
    }

    /// The marks of saves are never read, so they do not count.
    pub fn is_replaying(&self, input_stream: u64) -> bool {
        self.unread
            .get(&input_stream)
            .is_some_and(|unread| *unread > usize::from(input_stream == SAVES.0 && self.has_save_ahead()))
    }

    pub fn has_inputs_of(&self, input_stream: u64) -> bool {
        self.tracks.keys().any(|key| key.0 == input_stream)
    }

    /// Whether it has logged changes, and nothing that another attempt could read otherwise.
    pub fn has_only_changes(&self) -> bool {
        let mut logged = self.tracks.iter().filter(|(key, track)| **key != SAVES && track.has_logged());
        self.tracks.contains_key(&SAVES) && logged.all(|((_, site), _)| self.change_sites.contains(site))
    }

    pub fn has_unread(&self) -> bool {
        self.unread
            .keys()
            .any(|input_stream| ![NATIVE, ASIDE].contains(input_stream) && self.is_replaying(*input_stream))
    }

    /// What has not been replayed by now never will be, by this attempt or a later one.
    pub fn discard_past(&mut self) {
        let unread: Vec<_> = self.tracks.iter().filter(|(_, track)| track.has_past()).map(|(key, _)| *key).collect();
        unread.into_iter().for_each(|key| self.record(key, |_| {}));
    }

    /// Whether anything is yet to be logged.
    pub fn has_news(&self, with_native_clocks: bool) -> bool {
        self.changed.iter().any(|key| (with_native_clocks || key.0 != NATIVE) && *key != ANCHORS)
    }

    pub fn may_have_pieces(&self) -> bool {
        !(self.changed.is_empty() && self.bursts.is_empty())
    }

    pub fn fresh_bytes(&self) -> usize {
        self.fresh_bytes
    }

    /// A piece that would put this entry after all that the track has now, in place of whatever has come to follow.
    pub fn sequel(&self, key: Key, entry: &[u8]) -> Bytes {
        let offset = self.tracks.get(&key).map_or(0, Track::end);
        codec::encode(&Chunk { key, offset, bytes: codec::encode(&entry).into() }).into()
    }

    /// What is to be logged. Each piece decodes without those that follow it.
    pub fn take_pieces(&mut self) -> Vec<Bytes> {
        super::unsynced::sync();
        self.close_bursts();
        let (mut pieces, mut piece) = (Vec::new(), Vec::new());
        for key in self.changed.drain(..) {
            let (start, fresh) = self.tracks.get_mut(&key).expect("it has changed").take_fresh();
            let fresh = Bytes::from(fresh);
            for at in (0..fresh.len().max(1)).step_by(PIECE_BYTES) {
                let bytes = fresh.slice(at..fresh.len().min(at + PIECE_BYTES));
                codec::encode_into(&Chunk { key, offset: start + at, bytes }, &mut piece);
                if piece.len() >= PIECE_BYTES {
                    pieces.push(std::mem::take(&mut piece).into());
                }
            }
        }
        (self.fresh_bytes, self.appended_bytes) = (0, 0);
        pieces.extend((!piece.is_empty()).then(|| piece.into()));
        pieces
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HERE: Key = (0, Site(10));
    const THERE: Key = (0, Site(11));

    fn replay_of(pieces: &[Bytes]) -> InputLog {
        let mut input_log = InputLog::default();
        pieces.iter().for_each(|piece| input_log.add_past(piece));
        input_log.decode();
        input_log
    }

    fn read(input_log: &mut InputLog, key: Key) -> i64 {
        input_log.read_clock(key, Clock::Monotonic, input_log.is_replaying(key.0), true)
    }

    #[test]
    fn a_read_that_only_the_replay_makes_shifts_nothing_and_is_given_the_time_of_the_replay() {
        let mut first = InputLog::default();
        let times = [(); 2].map(|()| read(&mut first, HERE));
        let mut second = replay_of(&first.take_pieces());
        let between_ns = Clock::Monotonic.real_ns() - times[0];
        let replayed = [HERE, THERE, HERE, HERE].map(|key| read(&mut second, key));
        assert_eq!([replayed[0], replayed[2]], times);
        assert!((times[0]..Clock::Monotonic.real_ns() - between_ns).contains(&replayed[1]));
        assert!(replayed[3] > times[1]);
    }

    #[test]
    fn a_busy_loop_sees_time_rise_and_is_replayed_from_far_less_than_a_byte_a_reading() {
        let mut first = InputLog::default();
        let times: Vec<_> = (0..100_000).map(|_| read(&mut first, HERE)).collect();
        assert!(times.is_sorted() && times[99_999] <= Clock::Monotonic.real_ns());
        let log = first.take_pieces();
        assert!(log.concat().len() < times.len() / 2);
        let mut second = replay_of(&log);
        assert!(times.iter().all(|time| read(&mut second, HERE) == *time));
    }

    fn natively(now_ns: i64, ticks: Option<u64>) -> crate::NativeReading {
        crate::NativeReading { site: HERE.1, now_ns, is_in_a_row: true, place: 1, ticks }
    }

    fn read_natively(input_log: &mut InputLog, now_ns: i64) -> i64 {
        Burst::add(natively(now_ns, None)).unwrap_or_else(|| input_log.read_native_clock(HERE, now_ns, true))
    }

    #[test]
    fn a_simulators_own_profiler_adds_little_to_the_log_of_a_brief_call() {
        let (mut input_log, mut now_ns) = (InputLog::default(), 0);
        for gap_ns in [30, 400, 30, 30, 900, 30].into_iter().cycle().take(40_000) {
            now_ns += gap_ns;
            assert!((now_ns - 250_000..=now_ns).contains(&read_natively(&mut input_log, now_ns)));
        }
        let bytes = input_log.take_pieces().concat().len();
        assert!(bytes < 1000, "{bytes}");
    }

    #[test]
    fn the_processors_counter_spares_a_profiler_most_looks_at_the_clock_and_a_replay_is_exact() {
        let (mut first, mut now_ns, mut looks) = (InputLog::default(), 1_000_000_000, 0);
        let mut read = |gap_ns: i64| {
            now_ns += gap_ns;
            let ticks = now_ns as u64 * 3;
            let time_ns = Burst::estimate(HERE.1, 1, ticks).map(|(time_ns, _)| time_ns).unwrap_or_else(|| {
                looks += 1;
                let added = Burst::add(natively(now_ns, Some(ticks)));
                added.unwrap_or_else(|| first.read_native_clock(HERE, now_ns, true))
            });
            assert!((now_ns - if gap_ns < 6_000 { 250_000 } else { 0 }..=now_ns).contains(&time_ns));
            time_ns
        };
        let gaps_ns = (1..40_000).map(|at| if at % 9_000 == 0 { 6_000 } else { [30, 400, 30, 30, 900, 30][at % 6] });
        let times: Vec<_> = gaps_ns.map(&mut read).collect();
        assert!(times.is_sorted() && looks < times.len() / 10, "{looks}");
        let mut second = replay_of(&first.take_pieces());
        assert!(times.iter().all(|time_ns| read_natively(&mut second, 0) == *time_ns));
    }

    #[test]
    fn native_code_that_times_many_brief_operations_is_told_the_truth() {
        let (mut input_log, mut now_ns) = (InputLog::default(), 0);
        for gap_ns in [30, 6_000].into_iter().cycle().take(60_000) {
            now_ns += gap_ns;
            assert_eq!(read_natively(&mut input_log, now_ns), now_ns);
        }
    }

    #[test]
    fn native_readings_are_replayed_in_order_whether_or_not_a_burst_took_them() {
        let read = read_natively;
        let (mut first, mut log, mut times) = (InputLog::default(), Vec::new(), Vec::new());
        for round in 0..10 {
            times.extend((0..10_000).map(|index| read(&mut first, (round * 10_000 + index) * 70)));
            log.extend(first.take_pieces());
        }
        assert!(
            times
                .iter()
                .zip(0..super::super::pace::TRUE_NATIVE_READS)
                .all(|(time_ns, index)| *time_ns == i64::from(index) * 70)
        );
        assert!(times.is_sorted() && times[99_999] < 99_999 * 70, "the last ones are estimates");
        let mut second = replay_of(&log);
        assert!(!second.has_unread() && times.iter().all(|time_ns| read(&mut second, 0) == *time_ns));
    }

    #[test]
    fn a_third_attempt_follows_the_second_where_that_differed() {
        let mut first = InputLog::default();
        [b"a", b"b"].into_iter().for_each(|entry| first.record(HERE, |track| track.record_bytes(entry)));
        first.record(THERE, |track| track.record_bytes(b"c"));
        let mut log = first.take_pieces();

        let mut second = replay_of(&log);
        assert_eq!(second.recall(HERE, Track::recall_bytes).unwrap(), "a");
        second.discard_past();
        second.record(HERE, |track| track.record_bytes(b"d"));
        log.extend(second.take_pieces());

        let mut third = replay_of(&log);
        let recalled = [HERE, HERE, HERE, THERE].map(|key| third.recall(key, Track::recall_bytes));
        assert_eq!(recalled, [Some("a".into()), Some("d".into()), None, None]);
    }

    #[test]
    fn a_replay_may_begin_at_a_savepoint_or_pass_it() {
        let mut first = InputLog::default();
        let before = read(&mut first, HERE);
        let cursor = first.cursor();
        let after = [(); 2].map(|()| read(&mut first, HERE));
        let log = first.take_pieces();

        let mut resumed = InputLog::from(cursor);
        log.iter().for_each(|piece| resumed.add_past(piece));
        resumed.decode();
        assert_eq!([(); 2].map(|()| read(&mut resumed, HERE)), after);
        let mut whole = replay_of(&log);
        assert_eq!([(); 3].map(|()| read(&mut whole, HERE)), [before, after[0], after[1]]);
    }

    #[test]
    fn a_million_equal_flags_take_a_few_bytes() {
        let flags = || std::iter::repeat_n(true, 1_000_000).chain([false]);
        let mut first = InputLog::default();
        flags().for_each(|flag| first.record(HERE, |track| track.record_flag(flag)));
        let log = first.take_pieces();
        assert!(log.concat().len() < 20);
        let mut second = replay_of(&log);
        assert!(std::iter::from_fn(|| second.recall(HERE, Track::recall_flag)).eq(flags()));
    }

    #[test]
    fn an_entry_whose_end_was_not_saved_is_drawn_afresh() {
        let mut first = InputLog::default();
        first.record(HERE, |track| track.record_bytes(&vec![1; 2 * PIECE_BYTES]));
        let mut log = first.take_pieces()[..1].to_vec();
        let mut second = replay_of(&log);
        assert_eq!(second.recall(HERE, Track::recall_bytes), None);
        second.record(HERE, |track| track.record_bytes(b"new"));
        log.extend(second.take_pieces());
        assert_eq!(replay_of(&log).recall(HERE, Track::recall_bytes).unwrap(), "new");
    }
}
