//! Amounts, names and text forms as users type or paste them.

use huddle_types::{
    AccountId, AmountError, BearerTicket, Currency, Genesis, GroupKey, InvalidText, Invite, InviteSecret, KeySeed,
    MAX_AMOUNT, Name, RosterPin, SecretKey, TextFormError, TopUp, are_names_confusable, codec,
    compute_name_fingerprints, fold_name,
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
        (&["1,250.00", "1.250,00", "1 250", "1\u{a0}250,00", "1'250.00", "1250.0000", "eur 1250"], 125_000),
        (&["1,250,000", "1.250.000"], 125_000_000),
    ];
    for (texts, expected) in cases {
        texts.iter().for_each(|text| assert_eq!(parse_amount(2, text), Ok(expected), "{text}"));
    }
}

#[test]
fn refuses_unclear_amounts_with_the_cause() {
    let malformed = [
        "",
        ".",
        "abc",
        "1e3",
        "+5",
        "$5",
        "1,2,3",
        "12 50",
        "1.25,00",
        "1,250.000.00",
        "1٠5",
        "½",
        "1²",
        "EUR.50",
        "1,00,000,000",
        "0,125.00",
    ];
    let cases: [(&[&str], AmountError); 6] = [
        (&["1,250", "999,000", "1000,000", "1'000,000", "1.000,000", "1,0000"], AmountError::Ambiguous(',')),
        (&["1.250", "1.000", "1250.000", "1234.567"], AmountError::Ambiguous('.')),
        (&["0.125", "1.2345"], AmountError::TooPrecise(2)),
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
fn never_reads_a_group_of_zeros_as_a_fraction() {
    for minor_digits in [0, 2] {
        for text in ["1000,000", "1000.000", "25000,000", "1 000,000", "1,000.000", "10,0000"] {
            assert!(matches!(parse_amount(minor_digits, text), Err(AmountError::Ambiguous(_))), "{text}");
        }
    }
    assert_eq!(parse_amount(0, "1500.00"), Ok(1500));
    assert_eq!(parse_amount(0, "12,34,567"), Ok(1_234_567));
    assert_eq!([parse_amount(3, "1,250.000"), parse_amount(3, "1.250,000")], [Ok(1_250_000); 2]);
}

#[test]
fn parses_the_digits_of_any_script() {
    for text in
        ["١٬٢٥٠٫٩", "۱۲۵۰٫۹۰", "１，２５０．９", "१२५०.९", "๑๒๕๐.๙", "𝟙𝟚𝟝𝟘.𝟡", "\u{200f}1\u{2009}250,9\u{200f} €"]
    {
        assert_eq!(parse_amount(2, text), Ok(125_090), "{text}");
    }
}

#[test]
fn currencies_default_to_the_decimal_places_of_iso_4217() {
    for (code, expected) in [("JPY", 0), ("vnd", 0), ("EUR", 2), ("KWD", 3), ("CLF", 4), ("TOKEN", 2)] {
        assert_eq!(Currency::from_code(code, None).unwrap().minor_digits(), expected, "{code}");
    }
    assert_eq!(Currency::from_code("JPY", Some(2)).unwrap().minor_digits(), 2);
    for (code, text) in [
        ("USD", "$5"),
        ("CAD", "$5"),
        ("AUD", "$5"),
        ("NZD", "$5"),
        ("GBP", "£5"),
        ("CNY", "¥5"),
        ("JPY", "¥5"),
        ("INR", "₹5"),
    ] {
        assert_eq!(Currency::new(code, 0).unwrap().parse_amount(text), Ok(5), "{code}");
    }
}

#[test]
fn names_that_look_alike_are_confusable() {
    for (first, second) in [
        ("Zoë", "Zoe\u{308}"),
        ("Ann Lee", " ann\u{a0} LEE"),
        ("Ben", "B\u{200b}en"),
        ("Ben", "Ｂｅｎ"),
        ("Strauß", "STRAUSS"),
    ] {
        assert_eq!(fold_name(first), fold_name(second));
        assert!(are_names_confusable(first, second));
    }
    for (first, second) in [("Ben", "\u{412}en"), ("Ana", "An\u{430}"), ("Ian", "lan")] {
        assert_ne!(fold_name(first), fold_name(second));
        assert!(are_names_confusable(first, second), "{first}");
    }
    assert!(!are_names_confusable("Zoë", "Zoe") && !are_names_confusable("Ann", "Anna"));
}

#[test]
fn refuses_blank_and_long_names_with_the_remedy() {
    for text in [" ", "\u{200b}", "\u{3164}\u{2800}\u{a0}"] {
        assert_eq!(Name::parse_typed(text), Err(InvalidText::Blank));
    }
    assert_eq!((Name::parse_typed(""), Name::parse_required("")), (Ok(Name::default()), Err(InvalidText::Blank)));
    assert_eq!(Name::parse_typed(" Ann\n").unwrap().as_str(), "Ann");
    assert_eq!(Name::parse_typed(&"山".repeat(24)), Err(InvalidText::TooLong { excess_count: 3 }));
}

#[test]
fn finds_an_invite_in_a_message() {
    let invite = create_invite();
    let text = invite.to_string();
    let (start, end) = text.split_at(70);
    for message in [
        format!("Join us with {text} and see you at 8"),
        format!("Here: \"{text}\"."),
        format!("H{}", &text[1..]),
        format!("Ann wrote:\n> {start}\n> {end}\n\nSent from my phone"),
        format!("Paste the huddle-invite: text: <{text}>, again {text}"),
        text.replacen('-', "-\n", 1),
    ] {
        assert_eq!(message.parse().as_ref(), Ok(&invite), "{message}");
    }
    let other = Invite { secret: None, ..invite };
    assert_eq!(format!("{text} or {other}").parse::<Invite>(), Err(TextFormError::Multiple("invite")));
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

#[test]
fn refuses_a_separator_directly_after_a_currency_sign() {
    for (code, sign) in [("PEN", "S/"), ("INR", "₹"), ("PKR", "₨")] {
        let currency = Currency::from_code(code, None).unwrap();
        assert_eq!(currency.parse_amount(&format!("{sign}50")).ok(), Some(5000));
        assert!(currency.parse_amount(&format!("{sign}.50")).is_err(), "{sign}");
    }
}

/// The ledger's state holds these fingerprints. If an upgrade of a dependency changes them, two releases would compute
/// different states for one group: keep the old tables for version 5.
#[test]
fn name_fingerprints_of_every_code_point_are_frozen() {
    // The combining marks expose the character's combining class.
    let compute_fingerprints = |character| compute_name_fingerprints(&format!("a\u{301}{character}\u{323}"));
    let fingerprints = Vec::from_iter((char::MIN..=char::MAX).map(compute_fingerprints));
    let digest = huddle_types::Hash::compute("huddle/test-names", &fingerprints);
    assert_eq!(format!("{digest:.16}"), "7bc5f7c8396eaa54");
}
