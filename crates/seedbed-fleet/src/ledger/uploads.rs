//! The parts of the builds that clients are uploading to this leader.
//!
//! A client sends only those that the ledger lacks, and nothing holds any for it until it has sent all. Deleting a sweep of a
//! similar build must not take them meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use seedbed_format::Digest;
use tokio::sync::OwnedMutexGuard;

/// They are named in one write, which has a limit.
const PARTS_MAX: usize = 50_000;

/// Keeps a build's parts until it is dropped.
pub type Upload = Arc<Vec<Digest>>;

#[derive(Default)]
pub struct Uploads {
    builds: Mutex<Vec<Weak<Vec<Digest>>>>,
    /// Each is held while its part is being written.
    turns: Mutex<BTreeMap<Digest, Weak<tokio::sync::Mutex<()>>>>,
}

impl Uploads {
    /// Waits until nobody else is writing any of these parts, and keeps it so until the result is dropped.
    pub async fn take_turns(&self, parts: &BTreeSet<Digest>) -> Vec<OwnedMutexGuard<()>> {
        self.turns.lock().unwrap().retain(|_, turn| turn.strong_count() > 0);
        let mut taken = Vec::new();
        // All take them in one order, so none waits for another that waits for it.
        for &part in parts {
            let turn = {
                let mut turns = self.turns.lock().unwrap();
                let turn = turns.get(&part).and_then(Weak::upgrade).unwrap_or_default();
                turns.insert(part, Arc::downgrade(&turn));
                turn
            };
            taken.push(turn.lock_owned().await);
        }
        taken
    }

    pub fn begin(&self, parts: Vec<Digest>) -> Upload {
        let upload = Arc::new(parts);
        self.builds.lock().unwrap().push(Arc::downgrade(&upload));
        upload
    }

    /// The parts to keep, of the oldest uploads first.
    pub fn parts(&self) -> Vec<Digest> {
        let mut uploads = self.builds.lock().unwrap();
        uploads.retain(|upload| upload.strong_count() > 0);
        let (uploads, mut seen) = (Vec::from_iter(uploads.iter().filter_map(Weak::upgrade)), BTreeSet::new());
        uploads
            .iter()
            .flat_map(|parts| parts.iter().copied())
            .filter(|&part| seen.insert(part))
            .take(PARTS_MAX)
            .collect()
    }
}
