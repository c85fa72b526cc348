//! Nothing can be written to an instance. So its events are acted out on *props*, in a scratch folder, which have the
//! watches' numbers meanwhile.
//!
//! The end of each of those watches would be an event too. So the queue is filled up beforehand, and room is made for
//! just the wanted ones.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use libc::*;
use rustix::fs::inotify;
use rustix::io::{ioctl_fionread, read};

use super::listing::{Change, Kind, Listing};
use super::{COUNTED, HEADER_BYTES, Instance, Watch, add_watch, create, events_in, mask_of, word_of};

/// If its folders change during each of so many, the program is told that its queue has overflowed.
const ATTEMPTS: usize = 20;

#[derive(Clone)]
struct Event {
    watch: i32,
    mask: u32,
    /// It joins the two halves of a renaming.
    cookie: u32,
    name: Vec<u8>,
}

impl Instance {
    /// Gives it and its twin.
    pub fn open(&self, is_trial: bool) -> io::Result<[OwnedFd; 2]> {
        for attempt in 1.. {
            let pair = [create()?, create()?];
            if is_trial || self.fill(&pair, attempt == ATTEMPTS)? {
                return Ok(pair);
            }
        }
        unreachable!("the last attempt succeeds")
    }

    /// False if something may have been missed, or told twice.
    fn fill(&self, pair: &[OwnedFd; 2], overflows: bool) -> io::Result<bool> {
        let mut sentry = self.sentry()?;
        let (mut events, mut present) = self.survey()?;
        let mut stage = None;
        if !events.is_empty() || overflows {
            let numbers = events.iter().map(|it| it.watch).chain(self.watches.iter().map(|it| it.number));
            let stage = stage.insert(Stage::fill_up(pair, numbers.max().unwrap_or(0) + 1)?);
            if ioctl_fionread(&sentry)? > 0 {
                sentry = self.sentry()?;
                (events, present) = self.survey()?;
            }
            stage.act_out(&events, &self.watches)?;
        }
        for (watch, instance) in present.iter().flat_map(|watch| pair.iter().map(move |it| (watch, it))) {
            add_watch(instance, watch.number, watch.path(), watch.mask)?;
        }
        stage.as_mut().map(|stage| stage.clear(overflows)).transpose()?;
        Ok(overflows || ioctl_fionread(&sentry)? == 0)
    }

    fn sentry(&self) -> io::Result<OwnedFd> {
        let sentry = create()?;
        for watch in &self.watches {
            _ = add_watch(&sentry, watch.number, watch.path(), watch.mask & COUNTED | IN_DELETE_SELF);
        }
        Ok(sentry)
    }

    /// All that the program is to be told, and the watches that go on.
    fn survey(&self) -> io::Result<(Vec<Event>, Vec<&Watch>)> {
        let (mut changes, mut present) = (Vec::new(), Vec::new());
        for watch in self.watches.iter().rev() {
            let found = match Listing::read(watch.path()) {
                Ok(now) if now.own.is_folder == watch.listing.own.is_folder => {
                    present.insert(0, watch);
                    watch.listing.changes_to(&now)
                }
                Err(error) if watch.path().exists() => return Err(error),
                _ => watch.listing.removal(),
            };
            changes.extend(found.into_iter().map(|change| (watch, change)));
        }
        changes.sort_by_key(|(_, change)| change.at);
        let later = changes.iter().flat_map(|(watch, change)| events_of(watch, change));
        Ok((events_in(&self.queued).map(Event::read).chain(later).collect(), present))
    }
}

fn events_of(watch: &Watch, Change { name, is_folder, kind, .. }: &Change) -> Vec<Event> {
    let wants = |kinds: u32| watch.mask & kinds != 0;
    let masks: &[u32] = match kind {
        Kind::Removed if name.is_empty() => &[IN_DELETE_SELF, IN_IGNORED],
        Kind::Removed if wants(IN_DELETE) => &[IN_DELETE],
        Kind::Removed => &[IN_MOVED_FROM],
        Kind::Replaced if wants(IN_MOVED_TO) => &[IN_MOVED_TO],
        Kind::Created if *is_folder && wants(IN_CREATE) => &[IN_CREATE],
        Kind::Created | Kind::Replaced if !is_folder && wants(IN_CREATE | IN_MODIFY | IN_CLOSE_WRITE) => {
            &[IN_CREATE, IN_MODIFY, IN_CLOSE_WRITE]
        }
        Kind::Created | Kind::Replaced => &[IN_MOVED_TO],
        Kind::Written => &[IN_MODIFY, IN_CLOSE_WRITE],
        Kind::NewMode => &[IN_ATTRIB],
        Kind::RenamedFrom(_) => &[IN_MOVED_FROM, IN_MOVED_TO],
    };
    let event = |mask: &u32| {
        let (name, cookie) = match kind {
            Kind::RenamedFrom(old) => (if *mask == IN_MOVED_FROM { old } else { name }, 1),
            _ => (name, 0),
        };
        Event { watch: watch.number, mask: mask | if *is_folder { IN_ISDIR } else { 0 }, cookie, name: name.clone() }
    };
    let will_come = |mask: u32| mask == IN_CLOSE_WRITE && watch.own_writes.contains(name);
    masks.iter().filter(|mask| (wants(**mask) && !will_come(**mask)) || **mask == IN_IGNORED).map(event).collect()
}

impl Event {
    fn read(event: &[u8]) -> Self {
        let name = event[HEADER_BYTES..].split(|byte| *byte == 0).next().unwrap_or_default().to_vec();
        let [watch, cookie] = [0, 2].map(|place| word_of(event, place).unwrap_or(0));
        Event { watch: watch as i32, mask: mask_of(event), cookie, name }
    }
}

struct Stage<'a> {
    pair: &'a [OwnedFd; 2],
    folder: tempfile::TempDir,
    /// How many events each queue has ahead of its mark of overflow. The wanted ones follow that.
    fillers: usize,
}

impl<'a> Stage<'a> {
    fn fill_up(pair: &'a [OwnedFd; 2], free_number: i32) -> io::Result<Self> {
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let (mut stage, mut queued_bytes) = (Stage { pair, folder, fillers: 0 }, u64::MAX);
        let filler = stage.folder.path().join("filler");
        File::create(&filler)?;
        pair.iter().try_for_each(|it| add_watch(it, free_number, &filler, IN_OPEN | IN_CLOSE))?;
        while std::mem::replace(&mut queued_bytes, ioctl_fionread(&pair[0])?) != queued_bytes {
            (0..64).try_for_each(|_| File::open(&filler).map(drop))?;
        }
        stage.end_watch(free_number);
        stage.fillers = queued_bytes as usize / HEADER_BYTES - 1;
        // The mark is beyond the limit.
        stage.make_room(1).map(|()| stage)
    }

    fn make_room(&mut self, events: usize) -> io::Result<()> {
        self.fillers -= events;
        self.discard(events)
    }

    fn discard(&self, events: usize) -> io::Result<()> {
        let mut room = vec![0; events * HEADER_BYTES];
        Ok(self.pair.iter().filter(|_| events > 0).try_for_each(|it| read(it, &mut room[..]).map(drop))?)
    }

    fn end_watch(&self, number: i32) {
        self.pair.iter().for_each(|it| _ = inotify::remove_watch(it, number));
    }

    /// The mark stays if the events did not all fit.
    fn clear(&mut self, overflows: bool) -> io::Result<()> {
        self.discard(self.fillers + usize::from(!overflows && self.fillers >= 2))
    }

    fn act_out(&mut self, events: &[Event], watches: &[Watch]) -> io::Result<()> {
        let files: BTreeMap<_, _> = watches.iter().map(|it| (it.number, !it.listing.own.is_folder)).collect();
        let are_halves = |from: &Event, to: &Event| {
            from.cookie != 0 && from.cookie == to.cookie && from.mask & IN_MOVED_FROM != 0 && to.mask & IN_MOVED_TO != 0
        };
        let mut last: Option<&Event> = None;
        for scene in events.chunk_by(are_halves) {
            // The kernel would merge them, and leave room for one that is not wanted.
            let repeats = last
                .replace(&scene[scene.len() - 1])
                .is_some_and(|it| (it.watch, it.mask, &it.name) == (scene[0].watch, scene[0].mask, &scene[0].name));
            if self.fillers >= 2 && !repeats {
                self.play(scene, files.get(&scene[0].watch) == Some(&true))?;
            }
        }
        Ok(())
    }

    /// The scene is one event, or the two of a renaming.
    fn play(&mut self, scene: &[Event], is_of_file: bool) -> io::Result<()> {
        let (first, props) = (&scene[0], self.folder.path().join("props"));
        let watched = |event: &Event| props.join(event.watch.to_string());
        let subject = |it: &Event| match &*it.name {
            [] => watched(it),
            name => watched(it).join(OsStr::from_bytes(name)),
        };
        let (kind, path, away) = (first.mask & !IN_ISDIR, subject(first), props.join("away"));
        let is_folder = first.mask & IN_ISDIR != 0 && !is_of_file;
        let make = |path: &Path| if is_folder { fs::create_dir(path) } else { fs::write(path, "prop") };
        let remove = |path: &Path| if is_folder { fs::remove_dir(path) } else { fs::remove_file(path) };
        scene.iter().filter_map(|it| subject(it).parent().map(PathBuf::from)).try_for_each(fs::create_dir_all)?;
        make(if [IN_CREATE, IN_MOVED_TO].contains(&kind) { &away } else { &path })?;
        let mask = scene.iter().fold(0, |mask, it| mask | it.mask) & IN_ALL_EVENTS;
        for (event, instance) in scene.iter().flat_map(|event| self.pair.iter().map(move |it| (event, it))) {
            add_watch(instance, event.watch, &watched(event), if mask == 0 { IN_MOVE_SELF } else { mask })?;
        }
        self.make_room(scene.len())?;
        match kind {
            IN_CREATE => make(&path)?,
            IN_DELETE | IN_DELETE_SELF => remove(&path)?,
            IN_MOVED_FROM | IN_MOVE_SELF => fs::rename(&path, scene.get(1).map_or(away, subject))?,
            IN_MOVED_TO => fs::rename(away, &path)?,
            IN_ATTRIB => fs::set_permissions(&path, Permissions::from_mode(0o700))?,
            IN_MODIFY if is_folder => File::open(&path)?.set_modified(std::time::UNIX_EPOCH)?,
            IN_MODIFY | IN_CLOSE_WRITE => File::options().append(true).open(&path)?.write_all(b"more")?,
            IN_ACCESS if is_folder => _ = fs::read_dir(&path)?.next(),
            IN_ACCESS => _ = File::open(&path)?.read_at(&mut [0], 0)?,
            IN_OPEN | IN_CLOSE_NOWRITE => _ = File::open(&path)?,
            _ => self.end_watch(first.watch),
        }
        scene.iter().for_each(|it| self.end_watch(it.watch));
        fs::remove_dir_all(props)
    }
}
