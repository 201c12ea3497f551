//! A cluster's private certificate authority.
//!
//! Its key is never stored, so nobody can mint a role later. Certificates are valid from 1975 to 4096,
//! which keeps a wrong clock from shutting a machine out.

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::wire::{Credentials, Role, authority_name};

pub(super) struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub(super) fn new(cluster: &str) -> Result<Authority, rcgen::Error> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, authority_name(cluster));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        Ok(Authority(CertifiedIssuer::self_signed(params, KeyPair::generate()?)?))
    }

    pub(super) fn issue(&self, role: Role) -> Result<Credentials, rcgen::Error> {
        let mut params = CertificateParams::new([role.certificate_name()])?;
        params.distinguished_name.push(DnType::CommonName, role.to_string());
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &self.0)?.pem();
        Ok(Credentials { authority: self.0.pem(), certificate, key: key.serialize_pem() })
    }
}
