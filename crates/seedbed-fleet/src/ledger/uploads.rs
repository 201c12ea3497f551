//! The parts of the builds that clients are uploading to this leader.
//!
//! A client sends only those that the ledger lacks, and nothing holds any for it until it has sent all. Deleting a sweep of a
//! similar build must not take them meanwhile.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, Weak};

use seedbed_format::Digest;

/// They are named in one write, which has a limit.
const PARTS_MAX: usize = 50_000;

/// Keeps a build's parts until it is dropped.
pub type Upload = Arc<Vec<Digest>>;

#[derive(Default)]
pub struct Uploads(Mutex<Vec<Weak<Vec<Digest>>>>);

impl Uploads {
    pub fn begin(&self, parts: Vec<Digest>) -> Upload {
        let upload = Arc::new(parts);
        self.0.lock().unwrap().push(Arc::downgrade(&upload));
        upload
    }

    /// The parts to keep, of the oldest uploads first.
    pub fn parts(&self) -> Vec<Digest> {
        let mut uploads = self.0.lock().unwrap();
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
