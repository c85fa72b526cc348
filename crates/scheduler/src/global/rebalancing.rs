//! Finds better places for actors that are running already.

use upwell_protocol::{Duration, NodeId, Resources, Time, UNIT, Want};

use super::{Account, Global, REPORT_LIFETIME};

/// Such an actor takes a checkpoint before it moves.
const ARRIVAL_TIME: Duration = Duration::from_secs(5);

impl Global {
    /// Each actor gets a node that has cores for it. If the asker says how many `actors` it has, that node must also end
    /// up with no more for each core than the asker does, so no actor is sent back. `total` is `None` for a node that
    /// is not to have any.
    pub fn grant_vacancies<'a>(
        &mut self,
        now: Time,
        (want, actors, askers_cpu): (&Want, Option<u32>, i64),
        total: impl Fn(NodeId) -> Option<&'a Resources>,
    ) -> Vec<(NodeId, u32)> {
        let needs = &want.shape.resources;
        let density = |actors: u32, cpu: i64| i64::from(actors) * UNIT * UNIT / cpu.max(UNIT);
        let mut candidates = Vec::from_iter(self.nodes.iter_mut().filter_map(|(node, account)| {
            let strain = account.reported.strain;
            let is_fit = !(strain.is_cold || strain.is_starved || strain.is_cramped)
                && now - account.reported_at < REPORT_LIFETIME;
            let cpu = total(*node).map(|total| total.cpu).filter(|cpu| is_fit && *cpu > 0)?;
            account.count_promised_actors(now);
            Some((*node, cpu, account, 0))
        }));
        for moved in 1..=want.count.min(actors.unwrap_or(u32::MAX)) {
            let has_room = |it: &Account| it.has_cores_for(needs) && it.reported.free.covers_other(needs);
            let roomy = candidates.iter_mut().filter(|(_, _, account, _)| has_room(account));
            let best = roomy.min_by_key(|(_, cpu, account, _)| density(account.expected.actors + 1, *cpu));
            let Some((_, cpu, account, granted)) = best else { break };
            if actors.is_some_and(|all| density(account.expected.actors + 1, *cpu) > density(all - moved, askers_cpu)) {
                break;
            }
            (account.expected.actors, *granted) = (account.expected.actors + 1, *granted + 1);
            account.promised = (account.expected.actors, now + ARRIVAL_TIME);
            account.credit_ends_at = account.credit_ends_at.or(Some(now));
        }
        candidates.into_iter().filter(|(.., granted)| *granted > 0).map(|(node, .., granted)| (node, granted)).collect()
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{Class, Load, Outlook, Shape};

    use super::*;

    #[test]
    fn actors_move_only_until_the_nodes_are_even_and_the_same_vacancy_is_given_once() {
        let (mut global, total) = (Global::default(), Resources::cpus(1));
        for (node, actors) in [(2, 0), (3, 8), (4, 12)] {
            let load = Load { free: total.clone(), capacity: total.clone(), actors, ..Load::default() };
            global.handle_report(Time(0), NodeId(node), load, Outlook::default());
        }
        let shape =
            Shape { class: Class::DisplacedActor, constraints: Default::default(), resources: Resources::cpus(0) };
        let want = Want { shape, count: 12, may_queue: false, spill_batch: None };
        let mut ask = |actors| global.grant_vacancies(Time(0), (&want, Some(actors), UNIT), |_| Some(&total));
        assert_eq!([ask(12), ask(7), ask(9)], [vec![(NodeId(2), 6)], vec![], vec![(NodeId(2), 1)]]);
    }
}
