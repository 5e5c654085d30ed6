//! A lost ticket and its replacement together cost at most its value, whenever the collector reaches each till.

use huddle_ledger::sale_testing::{TestSource, create_stall_genesis, derive_operator_key, issue_operator_ticket};
use huddle_ledger::testing::{FOUNDER, TestGroup, create_genesis, derive_key, derive_seed};
use huddle_ledger::{Attestation, Proof, VerifiedStatement, attest_statement, verify_proof_file};
use huddle_settlement::{Terms, Vendor, compute_remainder};
use huddle_types::{Amount, DirectVerifier, Item, Operation, SaleResult, TicketRevocation, VendorIdentity};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const VALUE: Amount = 1000;

/// One vendor's device, which passes its block to each stall that it opens.
struct Till {
    identity: VendorIdentity,
    stalls: Vec<TestGroup>,
    block: Option<TicketRevocation>,
}

impl Till {
    fn new(index: u64) -> Self {
        let genesis = create_stall_genesis(index, 0);
        let identity = VendorIdentity::from_genesis(&genesis, derive_seed("vendor", index)).unwrap();
        Self { identity, stalls: vec![TestGroup::new(genesis)], block: None }
    }

    fn find_open_stall(&mut self) -> Option<&mut TestGroup> {
        self.stalls.last_mut().filter(|stall| !stall.ledger.is_dissolved())
    }

    fn order_block(&mut self) {
        if let Some((block, stall)) = self.block.clone().zip(self.find_open_stall()) {
            stall.carry_item(Item::RevokeTicket(Box::new(block)));
        }
    }

    fn close_or_open_stall(&mut self) {
        if let Some(stall) = self.find_open_stall() {
            return stall.submit_operation(FOUNDER, Operation::Dissolve).unwrap();
        }
        let previous_group = self.stalls.last().map(|stall| *stall.ledger.group());
        self.stalls
            .push(TestGroup::new(self.identity.sign_stall(create_genesis(self.stalls.len() as u128), previous_group)));
        self.order_block();
    }

    fn export_statement(&mut self, index: usize) -> VerifiedStatement {
        let known_stalls = Vec::from_iter(self.stalls.iter().map(|stall| stall.ledger.genesis().clone()));
        let vendor_key = self.identity.seed.to_secret_key();
        let statement = self.stalls[index].export_sales_statement(..).sign(&derive_key(FOUNDER));
        let file = Proof::Statement(Box::new(statement.sign_known_stalls(&known_stalls, 0, &vendor_key))).to_json();
        let attestation =
            Attestation { challenge: None, blocked_tickets: self.block.iter().map(|block| block.key).collect() };
        match verify_proof_file(
            attest_statement(&file, attestation, &vendor_key).unwrap().as_bytes(),
            None,
            &DirectVerifier,
        ) {
            Ok(Proof::Statement(statement)) => *statement,
            _ => panic!("the statement does not verify"),
        }
    }
}

#[test]
fn spent_plus_reissued_equals_the_tickets_value() {
    let (bearer, mut reissue_count) = (issue_operator_ticket(0, VALUE), 0);
    for seed in 0..100 {
        let (mut rng, mut tills) = (StdRng::seed_from_u64(seed), [0, 1].map(Till::new));
        let vendors =
            tills.iter().map(|till| Vendor { key: till.identity.get_key(), name: till.identity.name.clone() });
        let terms =
            Terms { vendors: vendors.collect(), blocked_tickets: [bearer.ticket.key].into(), ..Terms::default() };
        let (mut files, mut offset, mut spent, mut reissued) = (Vec::new(), 0, 0, None);
        for _ in 0..60 {
            let till = &mut tills[rng.random_range(0..2)];
            match rng.random_range(0..14) {
                0..5 => {
                    let Some(stall) = till.find_open_stall() else { continue };
                    let request = stall.sign_sale(&TestSource::from(&bearer), offset..offset + 10);
                    spent +=
                        if matches!(stall.carry_sale(&request), Some(SaleResult::Applied { .. })) { 10 } else { 0 };
                    offset += 10;
                }
                5..7 => till.close_or_open_stall(),
                7 => {
                    till.block = Some(TicketRevocation::sign(bearer.ticket.key, &derive_operator_key()));
                    till.order_block();
                }
                _ => {
                    files.push(till.export_statement(rng.random_range(0..till.stalls.len())));
                    let remainder = compute_remainder(files.clone(), terms.clone(), &bearer.ticket).ok();
                    reissued =
                        reissued.or(remainder.filter(|each| each.stale_sources.is_empty()).map(|each| each.leftover));
                }
            }
        }
        if let Some(reissued) = reissued {
            assert_eq!(spent + reissued, VALUE, "seed {seed}");
            reissue_count += 1;
        }
    }
    assert!(reissue_count > 0, "no seed reached a reissue");
    println!("{reissue_count} seeds reached a reissue");
}
