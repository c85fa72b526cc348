//! Seeing to it that large values can be had again, from copies or from lineage.

mod blob_replicator;
mod pricing;
mod reruns;
mod shared_inputs;

pub(crate) use self::blob_replicator::BlobReplicator;
pub(crate) use self::pricing::{price, price_rerun};
