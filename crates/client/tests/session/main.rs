//! Sessions against scripted nodes. The client runs on one thread, and the test plays its node on another.

mod driver;
mod failover;
mod fake;
mod worker;
