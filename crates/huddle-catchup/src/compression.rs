//! Raw DEFLATE of canonical encodings, with an optional preset dictionary.

use std::io::Read;
use std::sync::{Mutex, PoisonError};

use flate2::bufread::ZlibDecoder;
use flate2::{Compress, Compression, Decompress, FlushCompress, Status};
use huddle_link::blob::MAX_BLOB_BYTES;
use huddle_types::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The content is mostly hashes and signatures, so no honest blob expands further.
const MAX_DECOMPRESSED_BYTES: u64 = 2 * MAX_BLOB_BYTES as u64;

pub(crate) fn compress_value(value: &impl Serialize, dictionary: &[u8]) -> Vec<u8> {
    // glibc never reuses this aligned allocation of 400 kB for the next one, so 40 of them took 16 MB.
    static COMPRESSOR: Mutex<Option<Compress>> = Mutex::new(None);
    let mut compressor = COMPRESSOR.lock().unwrap_or_else(PoisonError::into_inner);
    let compressor = compressor.get_or_insert_with(|| Compress::new(Compression::best(), false));
    compressor.reset();
    compressor.set_dictionary(dictionary).expect("a new raw stream accepts any dictionary");
    let (bytes, mut compressed, mut status) = (codec::encode(value), Vec::new(), Status::Ok);
    while status != Status::StreamEnd {
        compressed.reserve(bytes.len() + 1);
        let result =
            compressor.compress_vec(&bytes[compressor.total_in() as usize..], &mut compressed, FlushCompress::Finish);
        status = result.expect("compression in memory cannot fail");
    }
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

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// A reset leaves old input in the compressor's window. Few distinct bytes make matches with it likely.
    #[test]
    fn output_does_not_depend_on_earlier_inputs() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut draw_bytes = || Vec::from_iter((0..rng.random_range(0..2000)).map(|_| rng.random_range(0..3_u8)));
        for _ in 0..1000 {
            let (value, dictionary) = (draw_bytes(), draw_bytes());
            let expected = compress_value(&value, &dictionary);
            compress_value(&draw_bytes(), &draw_bytes());
            assert!(compress_value(&value, &dictionary) == expected);
            assert_eq!(decompress_value(&expected, &dictionary), Some(value));
        }
    }
}
