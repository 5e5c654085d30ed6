//! RaptorQ coding of one byte string: any `k` of its symbols, rarely one or two more, restore its `k` source symbols.

use raptorq::{
    EncodingPacket, ObjectTransmissionInformation, PayloadId, SourceBlockDecoder, SourceBlockEncoder,
    SourceBlockEncodingPlan,
};

/// Decoding fails with this many symbols beyond `k` only if their sender chose dependent ones.
pub(crate) const MAX_EXTRA_SYMBOL_COUNT: usize = 8;

/// How a byte string is split into symbols. Both fields are positive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Layout {
    pub symbol_count: usize,
    pub symbol_bytes: u16,
}

impl Layout {
    /// Splits `length` bytes into the fewest symbols of at most `max_symbol_bytes`, with the least padding.
    pub fn from_limit(length: usize, max_symbol_bytes: usize) -> Self {
        let symbol_count = length.div_ceil(max_symbol_bytes.min(u16::MAX.into())).max(1);
        Self::new(length, length.div_ceil(symbol_count).max(1) as u16)
    }

    pub fn new(length: usize, symbol_bytes: u16) -> Self {
        Self { symbol_count: length.div_ceil(symbol_bytes.into()).max(1), symbol_bytes }
    }

    fn get_padded_length(self) -> usize {
        self.symbol_count * usize::from(self.symbol_bytes)
    }

    fn to_config(self) -> ObjectTransmissionInformation {
        ObjectTransmissionInformation::new(self.get_padded_length() as u64, self.symbol_bytes, 1, 1, 1)
    }
}

pub(crate) struct Encoder {
    layout: Layout,
    padded_bytes: Vec<u8>,
    /// Built for the first repair symbol.
    block_encoder: Option<SourceBlockEncoder>,
}

impl Encoder {
    pub fn new(bytes: &[u8], layout: Layout) -> Self {
        let mut padded_bytes = bytes.to_vec();
        padded_bytes.resize(layout.get_padded_length(), 0);
        Self { layout, padded_bytes, block_encoder: None }
    }

    /// Returns a source symbol if `index` is below the symbol count, and otherwise a repair symbol.
    pub fn encode_symbol(&mut self, index: u16) -> Vec<u8> {
        if let Some(source_symbol) = self.padded_bytes.chunks(self.layout.symbol_bytes.into()).nth(index.into()) {
            return source_symbol.to_vec();
        }
        // `SourceBlockEncoder::new` would keep 64 plans, several megabytes, for the life of the process.
        let build_encoder = || {
            let plan = SourceBlockEncodingPlan::generate(self.layout.symbol_count as u16);
            SourceBlockEncoder::with_encoding_plan(0, &self.layout.to_config(), &self.padded_bytes, &plan)
        };
        let repair_index = u32::from(index) - self.layout.symbol_count as u32;
        self.block_encoder.get_or_insert_with(build_encoder).repair_packets(repair_index, 1).remove(0).split().1
    }
}

/// Restores `length` bytes from `(index, symbol)` pairs. Each symbol must have `layout.symbol_bytes` bytes.
pub(crate) fn decode_symbols<'a>(
    length: usize,
    layout: Layout,
    symbols: impl ExactSizeIterator<Item = (u16, &'a [u8])>,
) -> Option<Vec<u8>> {
    if symbols.len() < layout.symbol_count {
        return None;
    }
    let packets = symbols.map(|(index, symbol)| EncodingPacket::new(PayloadId::new(0, index.into()), symbol.to_vec()));
    let mut bytes =
        SourceBlockDecoder::new(0, &layout.to_config(), layout.get_padded_length() as u64).decode(packets)?;
    bytes.truncate(length);
    Some(bytes)
}

/// Returns how many symbols to send so that `needed_count` arrive, with a margin of `margin_sigmas` standard deviations.
pub(crate) fn compute_send_count(needed_count: usize, delivery_ratio: f64, margin_sigmas: f64) -> usize {
    let needed = needed_count as f64;
    ((needed + margin_sigmas * (needed * (1.0 - delivery_ratio)).sqrt()) / delivery_ratio) as usize
}
