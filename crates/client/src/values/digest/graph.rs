//! Hashes objects that contain themselves, in a way that does not depend on the order in which a pickler met them.
//!
//! Each strongly connected component is hashed after those that it leads to, by colour refinement: in each round an
//! object takes in the hashes of its parts, until a round tells no more of them apart.

use super::{Hash, machine::Heap};

const UNSEEN: usize = usize::MAX;
const HASHED: usize = usize::MAX - 1;

struct Object {
    label: Hash,
    parts: Vec<(u8, usize)>,
}

#[derive(Default)]
pub(super) struct Graph {
    objects: Vec<Object>,
}

impl Heap for Graph {
    type Object = usize;

    fn make(&mut self, label: Hash) -> usize {
        self.objects.push(Object { label, parts: Vec::new() });
        self.objects.len() - 1
    }

    fn add(&mut self, whole: usize, kind: u8, part: usize) -> usize {
        self.objects[whole].parts.push((kind, part));
        whole
    }

    fn handle_cycle(&mut self) -> bool {
        true
    }
}

impl Graph {
    /// Finds the components by the path-based algorithm, with no recursion, since a pickle may be of any depth.
    pub fn hash_of(&self, root: usize) -> Hash {
        let mut hashes = vec![Hash::default(); self.objects.len()];
        // Each object's place in `open`, which lists those whose component is not complete yet.
        let mut places = vec![UNSEEN; self.objects.len()];
        places[root] = 0;
        let (mut open, mut starts) = (vec![root], vec![0]);
        let mut path = vec![(root, self.objects[root].parts.iter())];
        while let Some((object, parts)) = path.last_mut() {
            let Some(&(_, part)) = parts.next() else {
                if let Some(start) = starts.pop_if(|start| *start == places[*object]) {
                    self.hash_component(&open[start..], &mut hashes);
                    open.drain(start..).for_each(|member| places[member] = HASHED);
                }
                path.pop();
                continue;
            };
            match places[part] {
                HASHED => {}
                UNSEEN => {
                    places[part] = open.len();
                    starts.push(open.len());
                    open.push(part);
                    path.push((part, self.objects[part].parts.iter()));
                }
                place => starts.truncate(starts.partition_point(|start| *start <= place)),
            }
        }
        hashes[root]
    }

    fn hash_component(&self, members: &[usize], hashes: &mut [Hash]) {
        if let [only] = *members {
            hashes[only] = self.refined(only, hashes);
            return;
        }
        let mut colours = 0;
        loop {
            let mut round: Vec<_> = members.iter().map(|member| self.refined(*member, hashes)).collect();
            members.iter().zip(&round).for_each(|(member, hash)| hashes[*member] = *hash);
            round.sort_unstable();
            round.dedup();
            if round.len() <= colours {
                break;
            }
            colours = round.len();
        }
        // A member has heard only from those that are a few steps away.
        let whole = members.iter().fold(Hash::default(), |whole, member| whole.with_member(hashes[*member]));
        members.iter().for_each(|member| hashes[*member] = hashes[*member].join(0, whole));
    }

    fn refined(&self, object: usize, hashes: &[Hash]) -> Hash {
        let Object { label, parts } = &self.objects[object];
        parts.iter().fold(*label, |hash, (kind, part)| hash.with_part(*kind, hashes[*part]))
    }
}
