//! The authority's word that a coordinator's key is revoked.
//!
//! It is signed, so any process may pass it on. The holder of a leaked key can withhold one, but cannot make one.

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use super::key_id::KeyId;

/// Written as the key's id, a colon and the signature.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Revocation {
    /// The revoked key.
    pub key: KeyId,
    /// The authority's signature of the [`statement`](Self::statement).
    pub(crate) signature: Vec<u8>,
}

impl Revocation {
    /// No certificate begins like this, so neither signature can stand for the other.
    pub(crate) fn statement(key: KeyId) -> Vec<u8> {
        format!("seedbed revokes the coordinator's key {key}").into()
    }

    pub(super) fn is_signed_by(&self, authority: &CertificateDer<'_>) -> bool {
        let algorithms = [webpki::ring::ECDSA_P256_SHA256, webpki::ring::ECDSA_P384_SHA384];
        webpki::EndEntityCert::try_from(authority).is_ok_and(|authority| {
            algorithms
                .into_iter()
                .any(|it| authority.verify_signature(it, &Self::statement(self.key), &self.signature).is_ok())
        })
    }
}

impl From<Revocation> for String {
    fn from(Revocation { key, signature }: Revocation) -> String {
        format!("{key}:{}", hex::encode(signature))
    }
}

impl TryFrom<String> for Revocation {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Revocation, Self::Error> {
        const PROBLEM: &str =
            "a coordinator's revoked key needs the signature that `seedbed cluster revoke` writes after it";
        let (key, signature) = text.split_once(':').ok_or(PROBLEM)?;
        Ok(Revocation { key: key.parse()?, signature: hex::decode(signature).or(Err(PROBLEM))? })
    }
}
