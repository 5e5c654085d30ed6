//! Sale requests, result shares and stall codes.

use huddle_types::*;

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn create_stall() -> Genesis {
    let vendor =
        VendorIdentity::issue("Bar".parse().unwrap(), Currency::default(), 10_000, KeySeed([2; 32]), &create_key(1));
    vendor.sign_stall(Genesis::new(create_key(3).get_public_key(), [0; 16], 0), None)
}

fn issue_ticket() -> BearerTicket {
    BearerTicket::issue(Currency::default(), 5000, KeySeed([4; 32]), &create_key(1))
}

fn sign_request(group: &GroupId) -> SaleRequest {
    let bearer = issue_ticket();
    let (source, grant) = bearer.ticket.to_source();
    let draws = vec![SaleDraw { source, start: 900, amount: 450 }];
    let terms =
        SaleTerms { tag: PurchaseTag([5; 8]), memo: Memo::default(), name: Name::default(), deadline_s: 3600, draws };
    SaleRequest::sign(group, terms, [(&bearer.seed.to_secret_key(), grant)])
}

#[test]
fn request_binds_its_terms_and_stall_in_182_bytes() {
    let genesis = create_stall();
    let group = genesis.compute_group_id();
    let request = sign_request(&group);
    let abridged = request.omit_grants(|_| true);
    assert_eq!([&request, &abridged].map(codec::get_encoded_size), [182, 116]);
    assert!([&request, &abridged].iter().all(|each| each.verify_signatures(&genesis, &group, &DirectVerifier)));
    assert!(!request.verify_signatures(&genesis, &GroupId([0; 32]), &DirectVerifier));

    let changes: [fn(&mut SaleRequest); 6] = [
        |request| request.terms.deadline_s += 1,
        |request| request.terms.tag.0[0] ^= 1,
        |request| request.terms.memo = "beer".parse().unwrap(),
        |request| request.terms.draws[0].amount += 1,
        |request| request.authorizations[0].grant.as_mut().unwrap().value += 1,
        |request| request.authorizations.clear(),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut altered = request.clone();
        change(&mut altered);
        assert!(!altered.verify_signatures(&genesis, &group, &DirectVerifier), "change {index}");
    }
}

#[test]
fn draws_of_a_request_and_of_an_account_make_a_double_draw_proof() {
    let (group, bearer, account_key) = (create_stall().compute_group_id(), issue_ticket(), PublicKey([6; 32]));
    let (_, sale_draw) = sign_request(&group).iter_ticket_draws(&group).next().unwrap();
    let account_draw = GroupDraw { group, account_key, range: bearer.sign_draw(&group, &account_key, 0..901).range };
    assert!(DoubleDrawProof { ticket: bearer.ticket, draws: [sale_draw, account_draw] }.verify(&DirectVerifier));
}

#[test]
fn share_opens_only_for_its_subject_and_verifies_only_for_its_roster() {
    let genesis = create_stall();
    let (group, mut roster) = (genesis.compute_group_id(), genesis.get_initial_roster());
    let (voters, id) = (VoterKeys::from(&roster), sign_request(&group).terms.compute_sale_id(&group));
    let mark = IndexMark::derive(&create_key(3), IndexHead { length: 10_000, hash: Hash([7; 32]) }, &id);
    let result = SaleResult::Applied { position: 10_000, refunded: 0 };
    let results = vec![SealedResult::seal(&id, &mark, &result)];
    let share = ResultShare::sign(&group, &voters, mark, 3600, results, &create_key(3)).unwrap();
    assert_eq!(codec::get_encoded_size(&share), 95);
    assert_eq!((share.find_answer(&id), share.find_answer(&SaleId([0; 16]))), (Some(result), None));
    assert!(share.verify(&group, &voters, &DirectVerifier));
    roster.voters.push(Voter { id: VoterId(1), account: AccountId(1), key: PublicKey([255; 32]) });
    assert!(!share.verify(&group, &VoterKeys::from(&roster), &DirectVerifier));
}

#[test]
fn quorum_confirms_the_refunds_that_all_of_it_has_seen() {
    let [unrefunded, partial, full] = [0, 100, 450].map(|refunded| SaleResult::Applied { position: 9, refunded });
    assert_eq!(SaleResult::find_confirmed(&[full, unrefunded, full, partial], 3), Some(partial));
    assert_eq!(SaleResult::find_confirmed(&[full, SaleResult::NeverOrdered, full], 3), None);
    assert!(!full.contradicts(&partial) && full.contradicts(&SaleResult::Applied { position: 8, refunded: 450 }));
}

#[test]
fn code_of_a_vendors_stall_needs_its_signature() {
    let genesis = create_stall();
    let roster = genesis.get_initial_roster();
    let stall = StallCode::new(genesis, ExchangeKey([8; 32]), &roster, Some(&create_key(2)));
    assert!(stall.verify(&DirectVerifier));
    assert!(!StallCode { exchange_key: ExchangeKey([9; 32]), ..stall.clone() }.verify(&DirectVerifier));
    assert!(!StallCode { signature: None, ..stall.clone() }.verify(&DirectVerifier));
    let code = CustomerCode { stall, price: Some(Price::new(450, 1, 2)) };
    assert_eq!(code.to_string().parse(), Ok(code));
}
