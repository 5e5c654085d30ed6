//! Parses control messages, requests of the HTTP API, and what users type or scan. Each must survive a round trip.

#![no_main]

use std::fmt::{Debug, Display};
use std::str::FromStr;

use huddle_engine::message::Message;
use huddle_engine::{Request, SubmissionId};
use huddle_fuzz::session::start_engine;
use huddle_ledger::testing::issue_ticket;
use huddle_types::{BearerTicket, Currency, Instant, Invite, Medium, Memo, PublicKey, TopUp, VoterId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

fn list_seeds() -> Vec<Vec<u8>> {
    let invite = start_engine(0, Medium::Broadcast, None).create_invite(Instant(0)).unwrap();
    let (ticket, payee) = (issue_ticket(0, 100), invite.genesis.founder);
    let request = serde_json::to_string(&Request::Transfer { payee, amount: 5, reference: "a".into() }).unwrap();
    let texts = [invite.to_string(), ticket.to_string(), payee.to_string(), "1.250,00 €".into(), request];
    let encodings = [codec::encode(&invite), codec::encode(&ticket), codec::encode(&Message::Ping(VoterId(1)))];
    texts.map(String::into_bytes).into_iter().chain(encodings).collect()
}

/// Also decodes `input` as the binary encoding, which a fuzzer cannot reach through the checksum of a text form.
fn check_text_form<T: FromStr<Err: Debug> + Display + Serialize + DeserializeOwned>(input: &[u8]) {
    let parsed = str::from_utf8(input).ok().and_then(|text| text.parse::<T>().ok());
    for value in parsed.into_iter().chain(codec::decode(input)) {
        assert_eq!(codec::encode(&value.to_string().parse::<T>().unwrap()), codec::encode(&value));
    }
}

fn check_input(input: &[u8]) {
    check_text_form::<Invite>(input);
    check_text_form::<BearerTicket>(input);
    check_text_form::<TopUp>(input);
    check_text_form::<PublicKey>(input);
    check_text_form::<Memo>(input);
    check_text_form::<SubmissionId>(input);
    if let Ok(message) = codec::decode::<Message>(input) {
        assert_eq!(codec::encode(&message), input);
    }
    if let Ok(request) = serde_json::from_slice::<Request>(input) {
        assert_eq!(serde_json::from_str::<Request>(&serde_json::to_string(&request).unwrap()).unwrap(), request);
    }
    for currency in [Currency::default(), Currency::new("JPY", 0).unwrap()] {
        if let Ok(amount) = currency.parse_amount(&String::from_utf8_lossy(input)) {
            assert_eq!(currency.parse_amount(&currency.format_money(amount)), Ok(amount));
        }
    }
}

huddle_fuzz::define_target!(list_seeds, check_input);
