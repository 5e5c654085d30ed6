//! A serde representation of a list of records that takes about 12 bytes per plain transfer instead of 18.

use std::borrow::Cow;
use std::collections::BTreeMap;

use huddle_types::{
    AccountId, Amount, EntryRecord, EntryTag, LogRecord, Nonce, Operation, Position, RecordBody, Transfer,
};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// An applied transfer with no details.
#[derive(Serialize, Deserialize)]
struct Plain {
    payer: AccountId,
    payee: AccountId,
    amount: Amount,
    tag: EntryTag,
}

/// A record, relative to those before it.
#[derive(Serialize, Deserialize)]
enum Packed<'a> {
    /// At the next position, with the previous time and the payer's next nonce.
    Predicted(Plain),
    /// As `Predicted`, with this nonce.
    WithNonce(Plain, Nonce),
    /// As `Predicted`, with this difference in `elapsed_s`.
    WithTime(Plain, i32),
    /// Any record, after this many skipped positions.
    Whole(u64, Cow<'a, LogRecord>),
}

#[derive(Default)]
struct Predictor {
    next_position: Position,
    elapsed_s: u32,
    next_nonces: BTreeMap<AccountId, Nonce>,
}

impl Predictor {
    fn observe_record(&mut self, position: Position, record: &LogRecord) {
        (self.next_position, self.elapsed_s) = (position.wrapping_add(1), record.elapsed_s);
        self.next_nonces.extend(record.as_entry().map(|entry| (entry.account, entry.nonce.wrapping_add(1))));
    }

    fn pack_record<'a>(&self, position: Position, record: &'a LogRecord) -> Packed<'a> {
        let whole = Packed::Whole(position.wrapping_sub(self.next_position), Cow::Borrowed(record));
        let Some(&EntryRecord {
            account: payer,
            nonce,
            tag,
            operation: Operation::Transfer(Transfer { payee, amount, details: None }),
            rejection: None,
        }) = record.as_entry().filter(|_| position == self.next_position)
        else {
            return whole;
        };
        let plain = Plain { payer, payee, amount, tag };
        match (self.next_nonces.get(&payer) == Some(&nonce), record.elapsed_s.wrapping_sub(self.elapsed_s)) {
            (true, 0) => Packed::Predicted(plain),
            (false, 0) => Packed::WithNonce(plain, nonce),
            (true, difference_s) => Packed::WithTime(plain, difference_s.cast_signed()),
            (false, _) => whole,
        }
    }

    fn unpack_record(&self, packed: Packed) -> Option<(Position, LogRecord)> {
        let (Plain { payer, payee, amount, tag }, nonce, difference_s) = match packed {
            Packed::Predicted(plain) => (plain, None, 0),
            Packed::WithNonce(plain, nonce) => (plain, Some(nonce), 0),
            Packed::WithTime(plain, difference_s) => (plain, None, difference_s),
            Packed::Whole(skipped_count, record) => {
                return Some((self.next_position.wrapping_add(skipped_count), record.into_owned()));
            }
        };
        let nonce = nonce.or_else(|| self.next_nonces.get(&payer).copied())?;
        let operation = Operation::Transfer(Transfer { payee, amount, details: None });
        let body = RecordBody::Entry(EntryRecord { account: payer, nonce, tag, operation, rejection: None });
        Some((self.next_position, LogRecord { elapsed_s: self.elapsed_s.wrapping_add_signed(difference_s), body }))
    }
}

pub(super) fn serialize<S: Serializer>(records: &[(Position, LogRecord)], serializer: S) -> Result<S::Ok, S::Error> {
    let mut predictor = Predictor::default();
    serializer.collect_seq(records.iter().map(|(position, record)| {
        let packed = predictor.pack_record(*position, record);
        predictor.observe_record(*position, record);
        packed
    }))
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<(Position, LogRecord)>, D::Error> {
    let mut predictor = Predictor::default();
    let unpack_record = |packed| {
        let (position, record) =
            predictor.unpack_record(packed).ok_or_else(|| D::Error::custom("a payer's first record has no nonce"))?;
        predictor.observe_record(position, &record);
        Ok((position, record))
    };
    Vec::<Packed>::deserialize(deserializer)?.into_iter().map(unpack_record).collect()
}
