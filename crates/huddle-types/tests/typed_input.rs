//! Amounts, names and text forms as users type or paste them.

use huddle_types::{
    AccountId, AmountError, BearerTicket, Currency, Genesis, GroupKey, InvalidText, Invite, InviteSecret, KeySeed,
    MAX_AMOUNT, Name, RosterPin, SecretKey, TextFormError, TopUp, codec,
};
use proptest::prelude::*;

fn parse_amount(minor_digits: u8, text: &str) -> Result<u64, AmountError> {
    Currency::new("EUR", minor_digits).unwrap().parse_amount(text).map_err(|error| error.cause)
}

fn create_invite() -> Invite {
    let founder = SecretKey::from_seed([1; 32]);
    let genesis = Genesis::new(founder.get_public_key(), [2; 16], 1_800_000_000_000);
    Invite {
        group_key: GroupKey([3; 32]),
        pin: RosterPin::new(&genesis.get_initial_roster()),
        secret: Some(InviteSecret::issue(&genesis.compute_group_id(), AccountId(0), &founder, KeySeed([4; 32]))),
        addresses: Vec::new(),
        genesis,
    }
}

#[test]
fn parses_both_decimal_separators_and_unambiguous_grouping() {
    let cases: [(&[&str], u64); 6] = [
        (&["12.50", "12,50", "12.5", " 12,5 ", "€12.50", "12,50 €", "EUR 12.50", "12.5000", "012.50"], 1250),
        (&["86,40"], 8640),
        (&["12", "12."], 1200),
        (&[".5", "0,50", "0.500"], 50),
        (&["1,250.00", "1.250,00", "1 250", "1\u{a0}250,00", "1'250.00", "1250.000"], 125_000),
        (&["1,250,000", "1.250.000"], 125_000_000),
    ];
    for (texts, expected) in cases {
        texts.iter().for_each(|text| assert_eq!(parse_amount(2, text), Ok(expected), "{text}"));
    }
}

#[test]
fn refuses_unclear_amounts_with_the_cause() {
    let malformed = ["", ".", "abc", "1e3", "+5", "$5", "1,2,3", "12 50", "1.25,00", "1,250.000.00", "١٢", "0,125.00"];
    let cases: [(&[&str], AmountError); 6] = [
        (&["1,250", "999,000"], AmountError::Ambiguous(',')),
        (&["1.250", "1.000"], AmountError::Ambiguous('.')),
        (&["0.125", "1234.567", "1.2345"], AmountError::TooPrecise(2)),
        (&["-5", "−5"], AmountError::Negative),
        (&["10000000000000.01", "99999999999999999999999"], AmountError::TooLarge),
        (&malformed, AmountError::Malformed),
    ];
    for (texts, expected) in cases {
        texts.iter().for_each(|text| assert_eq!(parse_amount(2, text), Err(expected), "{text}"));
    }
    assert_eq!(parse_amount(0, "1.000"), Err(AmountError::Ambiguous('.')));
    assert_eq!(parse_amount(3, "1,250"), Err(AmountError::Ambiguous(',')));
}

#[test]
fn formats_negative_balances_below_one_major_unit() {
    assert_eq!(Currency::default().format_amount(-5), "-0.05");
}

#[test]
fn decoders_enforce_text_and_currency_limits() {
    assert_eq!("a\u{1b}[2J".parse::<Name>(), Err(InvalidText::ControlCharacter('\u{1b}')));
    for text in ["two\nlines", "\u{202e}reversed", &"x".repeat(65)] {
        assert!(codec::decode::<Name>(&codec::encode(text)).is_err(), "{text:?}");
    }
    assert!("Zoë 👩‍👩‍👧".parse::<Name>().is_ok());
    assert!(codec::decode::<Currency>(&codec::encode(&("EUR", 200u8))).is_err());
}

#[test]
fn text_forms_round_trip_and_name_their_kind() {
    let (invite, issuer) = (create_invite(), SecretKey::from_seed([5; 32]));
    let ticket = BearerTicket::issue(Currency::default(), 5000, KeySeed([6; 32]), &issuer);
    let top_up = TopUp::issue(invite.genesis.compute_group_id(), invite.genesis.founder, 100, 7, &issuer);
    let text = invite.to_string();
    assert!(text.len() < 400, "an invite of {} characters makes a dense QR code", text.len());
    assert_eq!(format!(" {}\r\n{}\n", &text[..70], &text[70..]).parse(), Ok(invite));
    assert_eq!(top_up.to_string().parse(), Ok(top_up));
    assert_eq!(ticket.to_string().parse::<Invite>(), Err(TextFormError::Prefix("invite")));
    assert_eq!(ticket.to_string().parse(), Ok(ticket));
}

#[test]
fn refuses_every_truncated_or_altered_invite() {
    let text = create_invite().to_string();
    for index in 0..text.len() {
        let replacement = if &text[index..=index] == "A" { "B" } else { "A" };
        assert!(text[..index].parse::<Invite>().is_err());
        assert!([&text[..index], replacement, &text[index + 1..]].concat().parse::<Invite>().is_err());
    }
}

proptest! {
    #[test]
    fn formatted_amounts_parse_back(amount in prop_oneof![0..2_000_000u64, 0..=MAX_AMOUNT], minor_digits in 0..=4u8) {
        let currency = Currency::new("XTS", minor_digits).unwrap();
        prop_assert_eq!(currency.parse_amount(&currency.format_amount(amount)), Ok(amount));
    }

    #[test]
    fn accepted_amounts_keep_their_significant_digits(text in "[0-9]{0,4}[0-9.,' €\u{a0}-]{0,8}") {
        if let Ok(amount) = parse_amount(2, &text) {
            let digits: String = text.chars().filter(char::is_ascii_digit).collect();
            let parsed = amount.to_string();
            prop_assert_eq!(parsed.trim_matches('0'), digits.trim_matches('0'));
        }
    }
}
