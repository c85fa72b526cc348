//! One node's copy of the shard, after `copies::copy`, `copies::follower` and `copies::primary`.

use super::coordinator::{Config, Incarnation, Part};
use super::log::{ATTACHING, Entry, Log, Position, SEAL};
use super::{Defect, NODES, Node, Replication};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ShardCopy {
    pub incarnation: Incarnation,
    /// How many of the incarnations just before this one it knows to have had nothing that it lacks.
    pub forebears: u8,
    pub joined: bool,
    /// The last configuration that this incarnation has seen.
    pub view: Config,
    pub role: Role,
    pub log: Log,
    pub disk: Log,
    /// What the disk last held that a later epoch replaced. An old copy of the disk would bring it back.
    pub replaced: Log,
    pub lacks_blob: bool,
    /// It is on the disk, or with the kernel.
    pub has_attachment: bool,
    pub is_attachment_unsynced: bool,
    /// It has been, in this incarnation.
    pub had_attachment: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Idle,
    Follower {
        enrolment: u8,
    },
    Primary(Primary),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Primary {
    opening: Position,
    pub saved: Position,
    /// The same as `saved`, but with `memory` durability.
    replicated: Position,
    pub links: [Option<Link>; NODES],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Link {
    pub incarnation: Incarnation,
    standing: Standing,
    /// These six are as the follower last reported them.
    enrolment: u8,
    replicated: Position,
    durable: Position,
    version: u8,
    lacks_blob: bool,
    has_attachment: bool,
    pub evicting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Standing {
    Learning,
    Closing,
    InSync,
}

impl ShardCopy {
    pub fn first(lacks_blob: bool) -> Self {
        ShardCopy { incarnation: 1, joined: true, lacks_blob, ..ShardCopy::default() }
    }

    pub fn crash(&mut self, model: &Replication) {
        let ShardCopy { incarnation, disk, replaced, lacks_blob, .. } = *self;
        let has_attachment = self.has_attachment && !self.is_attachment_unsynced;
        *self = ShardCopy {
            incarnation: incarnation + 1,
            disk,
            replaced,
            lacks_blob,
            has_attachment,
            ..ShardCopy::default()
        };
        self.read_disk(model);
    }

    pub fn take_attachment(&mut self, model: &Replication) {
        self.is_attachment_unsynced |= model.in_memory && !self.has_attachment;
        (self.has_attachment, self.had_attachment) = (true, true);
    }

    pub fn read_disk(&mut self, model: &Replication) {
        (self.log, self.had_attachment) = (self.disk, self.has_attachment);
        self.keep_only_whole(model);
    }

    /// The log before any entry whose attachment has neither come nor been sealed.
    pub fn whole(&self, model: &Replication) -> Log {
        let is_whole = !model.attaches || self.had_attachment || self.log.has(SEAL);
        if is_whole { self.log } else { self.log.before(ATTACHING) }
    }

    fn keep_only_whole(&mut self, model: &Replication) {
        if !model.has(Defect::KeepsAnEntryWithoutItsAttachment) {
            self.log = self.whole(model);
        }
    }

    fn counted(&self, model: &Replication, written: Log) -> Position {
        let is_held_back = model.attaches && !model.has(Defect::CountsAnEntryWithoutItsAttachment);
        if is_held_back { written.tip().min(self.whole(model).tip()) } else { written.tip() }
    }

    /// As far as this copy, as primary, has counted it.
    pub fn saved(&self) -> Log {
        if let Role::Primary(primary) = self.role { self.log.through(primary.saved.index) } else { Log::default() }
    }

    /// Ends an incarnation but not its machine. With `memory` durability the kernel has the log, and the next
    /// incarnation syncs it.
    pub fn end_process(&mut self, model: &Replication) {
        if model.in_memory && !model.has(Defect::ReplicatesInTheProcess) {
            self.sync();
            self.is_attachment_unsynced = false;
        }
        let forebears = self.forebears + u8::from(model.has_watermarks);
        self.crash(model);
        self.forebears = forebears;
    }

    fn replicated(&self, model: &Replication) -> Position {
        self.counted(model, if model.in_memory { self.log } else { self.disk })
    }

    fn durable(&self, model: &Replication) -> Position {
        if model.has(Defect::AcknowledgesBeforeSyncing) && self.enrolment() > 0 {
            self.log.tip()
        } else {
            self.on_disk(model)
        }
    }

    fn on_disk(&self, model: &Replication) -> Position {
        let is_held_back =
            self.is_attachment_unsynced && !self.log.has(SEAL) && !model.has(Defect::SavesAReplicatedAttachment);
        let durable = self.counted(model, self.disk);
        if is_held_back && self.log.has(ATTACHING) { durable.min(self.log.before(ATTACHING).tip()) } else { durable }
    }

    fn enrolment(&self) -> u8 {
        if let Role::Follower { enrolment } = self.role { enrolment } else { 0 }
    }

    pub fn sync(&mut self) {
        if !self.log.extends(self.disk) {
            self.replaced = self.disk;
        }
        self.disk = self.log;
    }

    /// Takes the role that `config` gives, which is the fence.
    pub fn configure(&mut self, model: &Replication, me: Node, config: Config, full_strength: usize) {
        let same_epoch = std::mem::replace(&mut self.view, config).epoch == config.epoch;
        match (config.part(me), self.role) {
            (Some(Part::Primary), Role::Primary(_)) if same_epoch => {}
            (Some(Part::Primary), _) => {
                self.keep_only_whole(model);
                self.log.push(Entry { epoch: config.epoch, record: 0 });
                let (opening, saved) = (self.log.tip(), Position::default());
                self.role = Role::Primary(Primary { opening, saved, replicated: saved, links: [None; NODES] });
            }
            (Some(_), Role::Follower { .. }) if same_epoch => {}
            (Some(_), _) => self.role = Role::Follower { enrolment: config.version },
            (None, _) => {
                self.role = Role::Idle;
                if config.backups() + 1 >= full_strength {
                    (self.log, self.lacks_blob) = (Log::default(), model.has_blob);
                    (self.has_attachment, self.had_attachment, self.is_attachment_unsynced) = (false, false, false);
                    self.sync();
                }
            }
        }
        if let Role::Primary(primary) = &mut self.role {
            primary.link_followers(&config);
        }
    }

    /// Gives up an entry only for the one that the primary has in its place.
    pub fn take_entry(&mut self, primary: Log) {
        let agreed = self.log.agreement(primary);
        if let Some(entry) = primary.after(agreed) {
            self.log = self.log.through(agreed);
            self.log.push(entry);
        }
    }

    /// Returns the log as far as it is saved and as far as it is replicated, if either is further than before.
    pub fn save(&mut self, model: &Replication) -> Option<(Log, Log)> {
        let (durable, replicated) = (self.on_disk(model), self.replicated(model));
        let Role::Primary(primary) = &mut self.role else { return None };
        let holds_up_saves = |link: &&Link| match link.standing {
            Standing::Learning => false,
            Standing::Closing => !model.has(Defect::SavesWithoutClosingLearners),
            Standing::InSync => !model.has(Defect::SavesWithoutBackups),
        };
        let copies = || primary.links.iter().flatten().filter(holds_up_saves);
        let saved = copies().map(|link| link.durable).fold(durable, Position::min);
        let replicated = copies().map(|link| link.replicated).fold(replicated, Position::min);
        let has_company = self.view.backups() > 0 || model.has(Defect::SavesAlone);
        let is_news = saved > primary.saved || replicated > primary.replicated;
        (has_company && saved >= primary.opening && is_news).then(|| {
            (primary.saved, primary.replicated) = (primary.saved.max(saved), primary.replicated.max(replicated));
            (self.log.through(primary.saved.index), self.log.through(primary.replicated.index))
        })
    }
}

impl Primary {
    fn link_followers(&mut self, config: &Config) {
        for (link, part) in self.links.iter_mut().zip(config.parts) {
            *link = part.filter(|(part, _)| *part != Part::Primary).map(|(part, incarnation)| {
                let (standing, durable) = (Standing::Learning, Position::default());
                let fresh = Link {
                    incarnation,
                    standing,
                    enrolment: 0,
                    replicated: durable,
                    durable,
                    version: 0,
                    lacks_blob: false,
                    has_attachment: false,
                    evicting: false,
                };
                let old = link.filter(|link| link.incarnation == incarnation);
                match part {
                    Part::Backup => {
                        Link { standing: Standing::InSync, version: 0, evicting: false, ..old.unwrap_or(fresh) }
                    }
                    _ => old.filter(|link| link.standing != Standing::InSync && !link.evicting).unwrap_or(fresh),
                }
            });
        }
    }

    /// Takes the follower's hello, if it has enrolled anew, and its receipt.
    pub fn handle_receipt(&mut self, model: &Replication, from: Node, follower: &ShardCopy) {
        let (enrolment, durable, version) = (follower.enrolment(), follower.durable(model), follower.view.version);
        let Some(link) = &mut self.links[from] else { return };
        if link.enrolment < enrolment {
            (link.enrolment, link.replicated, link.durable) = (enrolment, Position::default(), Position::default());
            if link.standing == Standing::Closing {
                link.standing = Standing::Learning;
            }
        }
        (link.durable, link.lacks_blob) = (link.durable.max(durable), follower.lacks_blob);
        link.has_attachment = follower.has_attachment && !follower.is_attachment_unsynced;
        link.replicated = link.replicated.max(follower.replicated(model)).max(durable);
        if link.standing == Standing::Learning && link.durable >= self.opening {
            link.standing = Standing::Closing;
        }
        // A backup's version is never read, and keeping it would only tell apart states that behave alike.
        link.version = if link.standing == Standing::Closing { version } else { 0 };
    }

    pub fn would_prove(&self, model: &Replication, learner: Node, version: u8, needs_attachment: bool) -> bool {
        self.links[learner].is_some_and(|link| {
            let kept_its_copy = link.version == version || model.has(Defect::ProvesOnOldReceipts);
            let has_tail = link.replicated >= self.replicated || model.has(Defect::ProvesWithoutWhatIsReplicated);
            link.standing == Standing::Closing
                && kept_its_copy
                && link.durable >= self.saved
                && has_tail
                && !link.lacks_blob
                && (link.has_attachment || !needs_attachment)
        })
    }
}
