//! What a process needs in order to connect to its cluster: the coordinators' addresses, and its certificates.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::identity::ClusterIdentity;
use super::key_id::KeyId;
use super::revocation::Revocation;

/// How a process belongs to its cluster: the `[cluster]` table of every file.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Membership {
    /// The cluster's random identity, which every coordinator's data must match.
    pub id: String,
    /// The `host:port` by which this process reaches each coordinator, in order of their ids.
    pub coordinators: Vec<String>,
    /// The keys of workers and submitters that this process refuses.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked: BTreeSet<KeyId>,
    /// The keys of coordinators that it refuses. Each is signed, or one coordinator could shut out the others.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_coordinators: BTreeSet<Revocation>,
    /// This process's credentials.
    pub tls: Credentials,
}

impl Membership {
    /// The cluster that this file describes.
    pub fn identity(&self) -> ClusterIdentity {
        ClusterIdentity { id: self.id.clone(), coordinators: self.coordinators.len() }
    }
}

/// Certificates and a key, as PEM text.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    /// The cluster's authority, the only one trusted.
    pub authority: String,
    /// This process's certificate, which names its role.
    pub certificate: String,
    /// The certificate's private key.
    pub key: String,
}

/// The name in an authority's certificate, which ties a file's `cluster.id` to its keys.
pub(crate) fn authority_name(cluster: &str) -> String {
    format!("seedbed cluster {cluster}")
}
