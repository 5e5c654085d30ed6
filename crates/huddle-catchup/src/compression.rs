//! Raw DEFLATE of canonical encodings, with an optional preset dictionary.

use std::io::Read;

use flate2::bufread::{ZlibDecoder, ZlibEncoder};
use flate2::{Compress, Compression, Decompress};
use huddle_link::blob::MAX_BLOB_BYTES;
use huddle_types::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The content is mostly hashes and signatures, so no honest blob expands further.
const MAX_DECOMPRESSED_BYTES: u64 = 2 * MAX_BLOB_BYTES as u64;

pub(crate) fn compress_value(value: &impl Serialize, dictionary: &[u8]) -> Vec<u8> {
    let mut compressor = Compress::new(Compression::best(), false);
    compressor.set_dictionary(dictionary).expect("a new raw stream accepts any dictionary");
    let mut compressed = Vec::new();
    ZlibEncoder::new_with_compress(&codec::encode(value)[..], compressor)
        .read_to_end(&mut compressed)
        .expect("compression in memory cannot fail");
    compressed
}

pub(crate) fn decompress_value<T: Serialize + DeserializeOwned>(compressed: &[u8], dictionary: &[u8]) -> Option<T> {
    let mut decompressor = Decompress::new(false);
    decompressor.set_dictionary(dictionary).ok()?;
    let mut bytes = Vec::new();
    let decoder = ZlibDecoder::new_with_decompress(compressed, decompressor);
    decoder.take(MAX_DECOMPRESSED_BYTES).read_to_end(&mut bytes).ok()?;
    codec::decode(&bytes).ok()
}
