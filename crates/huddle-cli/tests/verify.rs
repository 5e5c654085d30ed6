//! `huddle verify` on fork proofs.

mod common;

use common::{CommandOutput, build_command};
use huddle_ledger::Proof;
use huddle_types::{EventHeader, EventId, ForkProof, GroupId, Hash, SecretKey, SignedHeader, VoterId};
use tempfile::NamedTempFile;

const GROUP_ID: GroupId = GroupId([7; _]);

fn sign_header(key: &SecretKey, sequence: u32, body_byte: u8) -> SignedHeader {
    let id = EventId { voter: VoterId(3), sequence };
    let header = EventHeader { id, spent_total: None, body_hash: Hash([body_byte; 32]) };
    SignedHeader { header, signature: key.sign(&header.compute_hash(&GROUP_ID)) }
}

async fn verify_text(text: &str, expected_group: GroupId) -> CommandOutput {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    CommandOutput::capture(
        build_command(&["verify", "--json", "--group", &expected_group.to_string()]).arg(file.path()),
    )
    .await
}

fn build_proof_file(key: &SecretKey, second_header: SignedHeader) -> String {
    Proof::Fork(ForkProof::new(GROUP_ID, key.get_public_key(), [sign_header(key, 5, 1), second_header]).into())
        .to_json()
}

#[tokio::test]
async fn valid_proof_accuses_its_signer_in_its_own_group_only() {
    let key = SecretKey::from_seed([1; 32]);
    let text = build_proof_file(&key, sign_header(&key, 5, 2));
    assert!(verify_text(&text, GROUP_ID).await.expect_text(0).contains(&key.get_public_key().to_string()));
    assert!(verify_text(&text, GroupId([8; _])).await.expect_text(1).contains("not about group"));
}

#[tokio::test]
async fn invalid_proofs_are_refused() {
    let [key, other_key] = [1, 2].map(|byte| SecretKey::from_seed([byte; 32]));
    let proofs = [sign_header(&key, 5, 1), sign_header(&key, 6, 2), sign_header(&other_key, 5, 2)]
        .map(|second_header| build_proof_file(&key, second_header));
    for text in proofs.iter().map(String::as_str).chain(["", "[]", "{}", "not JSON"]) {
        assert_eq!(verify_text(text, GROUP_ID).await.expect_json(1)["error"]["code"], "invalid_proof");
    }
}
