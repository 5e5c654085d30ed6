//! The payload of a compact event. Most payloads are a few plain transfers of the creator, which have a shorter form.

use huddle_types::{AccountId, Amount, Entries, EntryDigest, EntryTag, Item, Nonce, Operation, Payload, codec};

use super::WireError;

type RunHeader = (Nonce, Amount, EntryDigest);
type PlainTransfer = (AccountId, Amount, EntryTag);

fn find_plain_transfers(payload: &Payload) -> Option<(RunHeader, Vec<PlainTransfer>)> {
    let [Item::Own(entries)] = payload.items.as_slice() else { return None };
    let header = (entries.first_nonce, entries.spent_total, entries.previous_digest?);
    let transfers = entries.operations.iter().zip(&entries.tags).map(|(operation, &tag)| {
        let transfer = operation.as_transfer().filter(|transfer| transfer.details.is_none())?;
        Some((transfer.payee, transfer.amount, tag))
    });
    let transfers: Vec<_> = transfers.collect::<Option<_>>()?;
    (!transfers.is_empty() && entries.tags.len() == entries.operations.len() && entries.conditions.is_empty())
        .then_some((header, transfers))
}

/// Returns the list of plain transfers and the header of their run, or an empty list and the general form.
pub(super) fn encode_payload(payload: &Payload) -> Vec<u8> {
    match find_plain_transfers(payload) {
        Some((header, transfers)) => codec::encode(&(transfers, header)),
        None => codec::encode(&(Vec::<PlainTransfer>::new(), payload)),
    }
}

/// Parses a payload from the start of `bytes` and advances `bytes` past it.
pub(super) fn parse_payload(bytes: &mut &[u8]) -> Result<Payload, WireError> {
    let transfers: Vec<PlainTransfer> = codec::decode_prefix(bytes)?;
    if transfers.is_empty() {
        return Ok(codec::decode_prefix(bytes)?);
    }
    let (first_nonce, spent_total, previous_digest): RunHeader = codec::decode_prefix(bytes)?;
    let (operations, tags) =
        transfers.into_iter().map(|(payee, amount, tag)| (Operation::new_transfer(payee, amount), tag)).unzip();
    let (previous_digest, conditions) = (Some(previous_digest), Vec::new());
    let entries = Entries { first_nonce, spent_total, operations, tags, previous_digest, conditions };
    Ok(Payload { items: vec![Item::Own(entries)] })
}

#[cfg(test)]
mod tests {
    use huddle_types::{Condition, MemberDigest};

    use super::*;

    #[test]
    fn every_payload_round_trips_and_plain_transfers_are_shorter() {
        let plain = Entries {
            tags: vec![EntryTag::NONE; 2],
            previous_digest: Some(EntryDigest([1; 4])),
            ..Entries::new(300, 400_000, vec![Operation::new_transfer(AccountId(3), 1000); 2])
        };
        let others = [
            Entries { tags: vec![EntryTag::NONE], ..plain.clone() },
            Entries { tags: vec![EntryTag::NONE; 3], ..plain.clone() },
            Entries { previous_digest: None, ..plain.clone() },
            Entries { conditions: vec![(1, Condition::Members(MemberDigest([2; 8])))], ..plain.clone() },
            Entries { operations: vec![Operation::Suspend; 2], ..plain.clone() },
            Entries { operations: Vec::new(), tags: Vec::new(), ..plain.clone() },
        ];
        for entries in others.into_iter().chain([plain.clone()]) {
            let is_plain = entries == plain;
            let payload = Payload { items: vec![Item::Own(entries)] };
            let bytes = encode_payload(&payload);
            assert_eq!(bytes.len() < codec::get_encoded_size(&payload), is_plain);
            assert_eq!(parse_payload(&mut bytes.as_slice()), Ok(payload));
        }
    }
}
