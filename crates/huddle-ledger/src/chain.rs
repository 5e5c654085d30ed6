//! Chains of certificates, which carry trust from an old roster to a recent checkpoint.

use huddle_types::{Certificate, Epoch, Genesis, GroupId, InvalidCertificate, Roster, Verifier};

use crate::execution::ensure;

/// Why a chain of certificates is refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    /// The chain has no certificate.
    #[error("the certificate chain is empty")]
    Empty,
    /// A certificate is invalid in itself.
    #[error("invalid certificate: {0}")]
    Invalid(#[from] InvalidCertificate),
    /// A certificate does not follow from the roster trusted before it.
    #[error(
        "the certificate of epoch {epoch} is not endorsed by a quorum of the trusted roster of epoch {trusted_epoch}"
    )]
    NotEndorsed {
        /// The certificate's epoch.
        epoch: Epoch,
        /// The epoch of the roster trusted before it.
        trusted_epoch: Epoch,
    },
}

/// Verifies that a quorum of `trusted` signed the first certificate, and a quorum of each certificate's next roster
/// signed the one after it. Returns the last certificate.
pub fn verify_chain<'a>(
    group: &GroupId,
    trusted: &Roster,
    chain: &'a [Certificate],
    verifier: &dyn Verifier,
) -> Result<&'a Certificate, ChainError> {
    let mut trusted = trusted.clone();
    for certificate in chain {
        let error =
            ChainError::NotEndorsed { epoch: certificate.checkpoint.roster.epoch, trusted_epoch: trusted.epoch };
        ensure(certificate.is_endorsed_by(&trusted), error)?;
        certificate.check_signatures(group, verifier)?;
        trusted = certificate.checkpoint.get_next_roster();
    }
    chain.last().ok_or(ChainError::Empty)
}

/// Runs [`verify_chain`] from the founder, which needs no trust beyond the group id.
pub(crate) fn verify_chain_from_genesis<'a>(
    genesis: &Genesis,
    chain: &'a [Certificate],
    verifier: &dyn Verifier,
) -> Result<&'a Certificate, ChainError> {
    verify_chain(&genesis.compute_group_id(), &genesis.get_initial_roster(), chain, verifier)
}

/// Selects a short chain that ends with `target` and passes [`verify_chain`] from `trusted`.
///
/// `get_certificate(epoch)` returns the certificate that ends `epoch`, if held. A logarithmic number of certificates is
/// read per element of the chain. Returns `None` if `target` is older than `trusted` or a needed one is missing.
pub fn select_chain(
    trusted: &Roster,
    target: &Certificate,
    mut get_certificate: impl FnMut(Epoch) -> Option<Certificate>,
) -> Option<Vec<Certificate>> {
    let mut trusted = trusted.clone();
    let mut chain = Vec::new();
    while !target.is_endorsed_by(&trusted) {
        // Endorsement mostly decays with distance, so bisection finds a distant certificate, if not the most distant.
        // The certificate that ends `trusted.epoch` is always endorsed.
        let (mut low, mut high) = (trusted.epoch, target.checkpoint.roster.epoch);
        let mut best = None;
        while low < high {
            let middle = low.midpoint(high);
            match (middle..high).find_map(|epoch| Some((epoch, get_certificate(epoch)?))) {
                Some((epoch, certificate)) if certificate.is_endorsed_by(&trusted) => {
                    (low, best) = (epoch + 1, Some(certificate));
                }
                _ => high = middle,
            }
        }
        let certificate = best.filter(|certificate| certificate.checkpoint.ends_epoch())?;
        trusted = certificate.checkpoint.get_next_roster();
        chain.push(certificate);
    }
    chain.push(target.clone());
    Some(chain)
}
