//! What the blobs of each of a node's copies take on its disk.

use upwell_protocol::{BlobId, Map, Set, ShardId};

#[derive(Default)]
pub(crate) struct CopySizes {
    blobs: Map<BlobId, u64>,
    shards: Map<ShardId, u64>,
    total_bytes: u64,
}

impl CopySizes {
    pub fn add(&mut self, blob: BlobId, size_bytes: u64) {
        self.remove(blob);
        self.blobs.insert(blob, size_bytes);
        *self.shards.entry(blob.owner()).or_default() += size_bytes;
        self.total_bytes += size_bytes;
    }

    pub fn remove(&mut self, blob: BlobId) {
        if let Some(size_bytes) = self.blobs.remove(&blob) {
            *self.shards.entry(blob.owner()).or_default() -= size_bytes;
            self.total_bytes -= size_bytes;
        }
    }

    /// Counts no others of the shard's blobs.
    pub fn retain(&mut self, shard: ShardId, needed: &[BlobId]) {
        let needed: Set<_> = needed.iter().collect();
        let others = self.blobs.keys().filter(|blob| blob.owner() == shard && !needed.contains(blob));
        Vec::from_iter(others.copied()).into_iter().for_each(|blob| self.remove(blob));
    }

    pub fn bytes_of(&self, shard: ShardId) -> u64 {
        self.shards.get(&shard).copied().unwrap_or(0)
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }
}
