//! Which TLS servers are believed: gateways, and the receivers of webhooks.

use std::io;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use rustls_platform_verifier::Verifier;

/// TLS that trusts the system's certificates, or those that `SSL_CERT_FILE` names, as they are now.
pub fn tls_config() -> io::Result<ClientConfig> {
    let build = || {
        // Named, since a program that embeds the wallet may link several providers.
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let trust = Arc::new(Trust(Verifier::new(Arc::clone(&provider))?));
        let builder = ClientConfig::builder_with_provider(provider);
        let builder = builder.with_safe_default_protocol_versions()?.dangerous();
        Ok::<_, Error>(builder.with_custom_certificate_verifier(trust).with_no_client_auth())
    };
    build().map_err(io::Error::other)
}

/// The platform's verdict, but for a server that shows one of the trusted certificates itself. `rustls`
/// takes those only as issuers, so it would refuse what `openssl req -x509` makes and `curl` accepts.
#[derive(Debug)]
struct Trust(Verifier);

/// Both are found only after the certificate's dates have passed their check.
fn is_about_issuing(error: &Error) -> bool {
    match error {
        Error::InvalidCertificate(CertificateError::UnknownIssuer) => true,
        Error::InvalidCertificate(CertificateError::Other(other)) => {
            matches!(other.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity))
        }
        _ => false,
    }
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let is_trusted = || rustls_native_certs::load_native_certs().certs.contains(shown);
        match self.0.verify_server_cert(shown, chain, name, ocsp, now) {
            Err(error) if is_about_issuing(&error) && is_trusted() => {
                verify_server_name(&shown.try_into()?, name)?;
                Ok(ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, shown, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, shown, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
