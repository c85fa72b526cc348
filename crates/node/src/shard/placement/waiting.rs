//! Tells a program why its work does not start.

use std::fmt::Display;

use upwell_protocol::CallerId;
use upwell_protocol::session::Warning;
use upwell_store::tables::Record;

use crate::context::Context;
use crate::shard::log::ShardLog;

/// Once for each `cause`. It is saved, since what keeps the work waiting may have cut its driver off too.
pub(super) fn warn(cx: &mut Context, shard_log: &mut ShardLog, driver: CallerId, cause: impl Display, text: String) {
    shard_log.commit(cx, Record::Warn(driver, Warning { key: format!("waiting:{cause}"), text }));
}
