//! A cluster's private certificate authority.
//!
//! Certificates are valid from 1975 to 4096, and no machine's clock is asked, so a wrong one shuts no machine out.

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, SigningKey};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::wire::{Credentials, KeyId, Revocation, Role, authority_name};

pub(super) struct Authority {
    /// As PEM text.
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub(super) fn new(cluster: &str) -> Result<Authority, rcgen::Error> {
        let (params, key) = (authority_params(cluster), new_key()?);
        Ok(Authority { certificate: params.self_signed(&key)?.pem(), issuer: Issuer::new(params, key) })
    }

    /// An authority that was made earlier, from its certificate and its [`key`](Self::key).
    pub(super) fn load(cluster: &str, certificate: &str, key: &str) -> Result<Authority, rcgen::Error> {
        let issuer = Issuer::new(authority_params(cluster), KeyPair::from_pem(key)?);
        Ok(Authority { certificate: certificate.to_owned(), issuer })
    }

    /// Whether the certificate is that of the private key, so that what it issues will be accepted.
    pub(super) fn has_its_key(&self) -> bool {
        let key = self.issuer.key().public_key_raw();
        CertificateDer::from_pem_slice(self.certificate.as_bytes())
            .is_ok_and(|certificate| certificate.windows(key.len()).any(|bytes| bytes == key))
    }

    /// The private key, as PEM text.
    pub(super) fn key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    pub(super) fn revoke(&self, key: KeyId) -> Result<Revocation, rcgen::Error> {
        Ok(Revocation { key, signature: self.issuer.key().sign(&Revocation::statement(key))? })
    }

    pub(super) fn issue(&self, role: Role) -> Result<Credentials, rcgen::Error> {
        let mut params = CertificateParams::new([role.certificate_name()])?;
        params.distinguished_name.push(DnType::CommonName, role.to_string());
        let key = new_key()?;
        let certificate = params.signed_by(&key, &self.issuer)?.pem();
        Ok(Credentials { authority: self.certificate.clone(), certificate, key: key.serialize_pem() })
    }
}

/// The library's default is P-384, which would have a coordinator spend seconds on the handshakes of a large fleet.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn authority_params(cluster: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, authority_name(cluster));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params
}
