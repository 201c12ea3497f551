//! A cluster's private certificate authority.
//!
//! Certificates are valid from 1975 to 4096, which keeps a wrong clock from shutting a machine out.

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

use crate::wire::{Credentials, Role, authority_name};

pub(super) struct Authority {
    /// As PEM text.
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub(super) fn new(cluster: &str) -> Result<Authority, rcgen::Error> {
        let (params, key) = (authority_params(cluster), KeyPair::generate()?);
        Ok(Authority { certificate: params.self_signed(&key)?.pem(), issuer: Issuer::new(params, key) })
    }

    /// An authority that was made earlier, from its certificate and its [`key`](Self::key).
    pub(super) fn load(cluster: &str, certificate: &str, key: &str) -> Result<Authority, rcgen::Error> {
        let issuer = Issuer::new(authority_params(cluster), KeyPair::from_pem(key)?);
        Ok(Authority { certificate: certificate.to_owned(), issuer })
    }

    /// The private key, as PEM text.
    pub(super) fn key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    pub(super) fn issue(&self, role: Role) -> Result<Credentials, rcgen::Error> {
        let mut params = CertificateParams::new([role.certificate_name()])?;
        params.distinguished_name.push(DnType::CommonName, role.to_string());
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &self.issuer)?.pem();
        Ok(Credentials { authority: self.certificate.clone(), certificate, key: key.serialize_pem() })
    }
}

fn authority_params(cluster: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, authority_name(cluster));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params
}
