//! The vendor's identity, which the devices of a stall's staff hold.

use huddle_store::Store;
use huddle_types::{Genesis, KeySeed, VendorIdentity};

use crate::node_view::NodeView;
use crate::tables::VENDOR_SEED;
use crate::{Error, Result};

/// Stores `seed`, which must be that of this stall's vendor.
pub(crate) fn save_vendor_seed(store: &mut Store, genesis: &Genesis, seed: KeySeed) -> Result<()> {
    VendorIdentity::from_genesis(genesis, seed)
        .ok_or_else(|| Error::InvalidInvite("its vendor key is not this stall's".to_owned()))?;
    store.put_row(&VENDOR_SEED, &(), &seed);
    Ok(())
}

pub(crate) fn read_vendor_identity(node: NodeView) -> Result<Option<VendorIdentity>> {
    if node.is_customer() { Ok(None) } else { read_retained_vendor_identity(node) }
}

pub(crate) fn read_retained_vendor_identity(node: NodeView) -> Result<Option<VendorIdentity>> {
    let seed = node.store.get_row(&VENDOR_SEED, &())?;
    Ok(seed.and_then(|seed| VendorIdentity::from_genesis(node.ledger.genesis(), seed)))
}

/// Fails unless this node can create the code with which customers pay without joining.
pub(crate) fn check_code_issuer(node: NodeView, has_vendor_key: bool) -> Result<()> {
    let genesis = node.ledger.genesis();
    if !genesis.accepts_sale_requests() {
        return Err(Error::for_parameter("group")("it is no stall, or its ticket holders vote and must join it"));
    }
    if node.is_customer() || genesis.extension.vendor.is_some() && !has_vendor_key {
        return Err(Error::for_parameter("group")("only staff that hold the vendor's identity can create its code"));
    }
    if !node.has_ledger() {
        return Err(Error::NotCaughtUp);
    }
    Ok(())
}
