//! The cores that displaced actors use without holding them.
//!
//! Such an actor starts even on a full node, and always leaves tasks a core, or a run that filled its cluster would stop
//! for good on losing a machine. What it lacks is *owed* to it, and it gets that as other actors end. New actors may not
//! have what is owed, since its actor will soon be moved to where there is room. But they may if a machine is missing, or
//! that actor cannot be moved: they too may be what the run needs to go on.

use upwell_protocol::{Class, Resources, TaskId, UNIT};

use super::Local;

impl Local {
    /// Returns how much a displaced actor that asks for this much CPU is to hold.
    pub(super) fn borrow_cpu(&mut self, actor: TaskId, cpu: i64) -> i64 {
        let held = cpu.min(self.load.capacity.cpu - UNIT).max(0);
        self.debts.extend((held < cpu).then_some((actor, cpu - held)));
        self.total_debts();
        held
    }

    /// An actor has given back all that it held.
    pub(super) fn settle_debts(&mut self, ended: TaskId) {
        self.debts.remove(&ended);
        self.lent_by_actors.remove(&ended);
        self.pay_debts();
    }

    /// The actor goes on without its cores, and is owed none.
    pub fn lend_actors_cpu(&mut self, actor: TaskId) {
        let Some(held) = self.taken_by(actor).map(|it| it.resources.cpu) else { return };
        *self.lent_by_actors.entry(actor).or_default() += held + self.debts.remove(&actor).unwrap_or(0);
        self.shares.add_cpu(actor, -held);
        self.load.grow(&Resources { cpu: held, ..Resources::default() });
        self.pay_debts();
    }

    /// What others still have of those cores is then owed to it.
    pub fn take_back_actors_cpu(&mut self, actor: TaskId) {
        if let Some(lent) = self.lent_by_actors.remove(&actor) {
            self.debts.insert(actor, lent);
            self.pay_debts();
        }
    }

    fn pay_debts(&mut self) {
        self.debts.retain(|actor, owed| {
            let paid = Resources { cpu: (self.load.capacity.cpu - UNIT).clamp(0, *owed), ..Resources::default() };
            self.load.shrink(&paid);
            self.shares.add_cpu(*actor, paid.cpu);
            *owed -= paid.cpu;
            *owed > 0
        });
        self.total_debts();
    }

    pub fn set_machine_missing(&mut self, is_missing: bool) {
        self.is_machine_missing = is_missing;
        self.total_debts();
    }

    /// Tells which of the actors that are owed anything will stay here, whatever room there is elsewhere.
    pub fn set_staying(&mut self, stays: impl Fn(TaskId) -> bool) {
        let is_displaced = |actor| self.taken_by(actor).is_some_and(|it| it.class == Class::DisplacedActor);
        self.staying = self.debts.keys().copied().filter(|actor| is_displaced(*actor) && stays(*actor)).collect();
        self.total_debts();
    }

    fn total_debts(&mut self) {
        let withheld = self.debts.iter().filter(|(actor, _)| !self.is_machine_missing && !self.staying.contains(actor));
        self.load.strain.withheld_cpu = withheld.map(|(_, cpu)| cpu).sum();
        self.load.strain.owed_cpu = self.debts.values().sum();
    }
}
