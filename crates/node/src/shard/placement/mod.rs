//! Where work items and placement groups go.

pub(crate) mod bundle_slots;
mod demand;
mod drain;
mod intake;
mod lent_room;
mod outbound;
pub(crate) mod parking;
mod placer;
mod planner;
mod prospects;
mod rebalancer;
mod restarts;
mod starvation;
mod surveys;
pub(crate) mod suspension;
mod ticket;
mod waiting;

pub(crate) use self::bundle_slots::BundleSlots;
pub(crate) use self::demand::{arrival_of, is_pinned, mobility_of};
pub(crate) use self::drain::Drain;
pub(crate) use self::intake::Intake;
pub(crate) use self::lent_room::LentRoom;
pub(crate) use self::placer::{Placer, send_ahead};
pub(crate) use self::planner::Planner;
pub(crate) use self::rebalancer::Rebalancer;
pub(crate) use self::surveys::Surveys;
pub(crate) use self::ticket::Ticket;
