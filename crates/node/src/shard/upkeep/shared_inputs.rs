//! Large inputs that several results' lineage shares, as rollouts share weights. Each result is charged only its part.
//! Once those that are left no longer justify keeping the input, they are copied.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{Blob, BlobId, Duration, Time};

const REVIEW_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct SharedInputs {
    inputs: BTreeMap<BlobId, Input>,
    /// The results that are being copied, so that their inputs can go.
    pub to_copy: BTreeSet<BlobId>,
    review_at: Option<Time>,
}

#[derive(Default)]
struct Input {
    size_bytes: u64,
    /// Of all the results that have been made from it here.
    made_bytes: u64,
    /// Those that may still be held, with their sizes.
    results: BTreeMap<BlobId, u64>,
    used_at: Time,
}

impl SharedInputs {
    /// The result's part of the input's bytes.
    pub fn share(&mut self, now: Time, input: &Blob, result: &Blob) -> u64 {
        self.review_at.get_or_insert(now + REVIEW_GAP);
        let known = self.inputs.entry(input.id).or_default();
        (known.size_bytes, known.used_at) = (input.size_bytes, now);
        if known.results.insert(result.id, result.size_bytes).is_none() {
            known.made_bytes = known.made_bytes.saturating_add(result.size_bytes);
        }
        (input.size_bytes as f64 * result.size_bytes as f64 / known.made_bytes.max(1) as f64) as u64
    }

    /// `max_ratio` is how many times as large as its results an input may be.
    pub fn poll(&mut self, now: Time, max_ratio: f64, is_held: impl Fn(BlobId) -> bool) {
        if self.review_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        self.inputs.retain(|id, _| is_held(*id));
        for input in self.inputs.values_mut() {
            input.results.retain(|id, _| is_held(*id));
            let held_bytes: f64 = input.results.values().map(|bytes| *bytes as f64).sum();
            if now - input.used_at >= REVIEW_GAP && held_bytes * max_ratio < input.size_bytes as f64 {
                self.to_copy.extend(std::mem::take(&mut input.results).into_keys());
            }
        }
        self.review_at = (!self.inputs.is_empty()).then_some(now + REVIEW_GAP);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.review_at
    }
}
