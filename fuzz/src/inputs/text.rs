//! The formats that people store, paste and type.

use std::path::Path;

use blindrelay::input::{hosts, names, spreadsheet};
use blindrelay_client::store::{
    CredentialFile, CredentialList, InviteList, Kind, ManifestFile, OrganizationKey, PrivateKey, Record,
    SubscriberEntry, SubscriberList, TicketFile,
};
use blindrelay_proto::text::{Protection, TextRecord};
use blindrelay_proto::{Entropy, Invite, PublicIdentity, Role, ViewerAccess, codec};
use blindrelay_testbed::scenario::Scenario;
use serde::ser::SerializeTuple;
use serde::{Deserialize, Serialize};

use crate::fixture::{EXPIRY, FIXTURE};

/// Arbitrary bytes as the body of a record of the kind of `T`, so that they get a valid checksum.
#[derive(Deserialize)]
struct RawRecord<T>(Vec<u8>, std::marker::PhantomData<T>);

impl<T> Serialize for RawRecord<T> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<T: Record> Record for RawRecord<T> {
    const KIND: Kind = T::KIND;
}

/// Tries `input` as the text of a record, and as its body in the current version and in version 1.
fn parse_record_as<T: Record>(input: &[u8]) -> bool {
    let wrapped = RawRecord::<T>(input.to_vec(), std::marker::PhantomData).to_text();
    let results =
        [T::from_text(&String::from_utf8_lossy(input)), T::from_text(&wrapped), T::decode_body(T::KIND, 1, input)];
    for record in results.iter().flatten() {
        assert_eq!(T::from_text(&record.to_text()).map(|copy| copy.to_text()), Ok(record.to_text()));
    }
    results.iter().any(Result::is_ok)
}

pub fn parse_record(input: &[u8]) -> bool {
    let parsers = [
        parse_record_as::<ViewerAccess>,
        parse_record_as::<TicketFile>,
        parse_record_as::<Invite>,
        parse_record_as::<OrganizationKey>,
        parse_record_as::<PrivateKey>,
        parse_record_as::<PublicIdentity>,
        parse_record_as::<CredentialFile>,
        parse_record_as::<ManifestFile>,
        parse_record_as::<CredentialList>,
        parse_record_as::<SubscriberList>,
        parse_record_as::<InviteList>,
    ];
    let is_keyless_ticket = TicketFile::decode_body(Kind::KeylessTicket, 1, input).is_ok();
    parsers.iter().filter(|parse| parse(input)).count() > 0 || is_keyless_ticket
}

fn encode_text_and_body(record: &impl Record) -> [Vec<u8>; 2] {
    [format!("> {}\r\n", *record.to_text()).into_bytes(), codec::encode(record)]
}

/// Returns the unencrypted bodies of the records that the first release wrote.
fn read_version_1_bodies() -> Vec<Vec<u8>> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates/cli/tests/samples/release-0.1.0");
    let texts = directory.read_dir().unwrap().filter_map(|entry| std::fs::read_to_string(entry.unwrap().path()).ok());
    let records = texts.filter_map(|text| text.parse::<TextRecord>().ok());
    records.filter(|record| record.protection == Protection::None).map(|record| record.body.to_vec()).collect()
}

pub fn create_records() -> Vec<Vec<u8>> {
    let entropy = &mut Entropy::from_seed(8);
    let (key, public_key) = (OrganizationKey::generate(entropy), *FIXTURE.reporter.identity.public());
    let ViewerAccess { organization, bootstrap, ticket, identity, .. } = FIXTURE.viewers[0].clone();
    let subscriber = SubscriberEntry { expiry: Some(EXPIRY), public_key: Some(public_key), ..Default::default() };
    let entries = [("ada@example.org".into(), subscriber)].into();
    [
        encode_text_and_body(&FIXTURE.viewers[0]),
        encode_text_and_body(&TicketFile {
            organization,
            bootstrap,
            ticket,
            identity: None,
            channel_secret: Default::default(),
        }),
        encode_text_and_body(&FIXTURE.invite),
        encode_text_and_body(&key),
        encode_text_and_body(&PrivateKey(identity)),
        encode_text_and_body(&public_key),
        encode_text_and_body(&key.issue_credential(Role::Administrator, EXPIRY, entropy)),
        encode_text_and_body(&ManifestFile::from_trust(&FIXTURE.trust).unwrap()),
        encode_text_and_body(&CredentialList::default()),
        encode_text_and_body(&SubscriberList { entries, ..SubscriberList::new(organization, "briefing".into()) }),
        encode_text_and_body(&InviteList { entries: [("source".into(), FIXTURE.invite_entry.clone())].into() }),
    ]
    .into_iter()
    .flatten()
    .chain(read_version_1_bodies())
    .collect()
}

pub fn parse_cli_input(input: &[u8]) -> bool {
    let text = &*String::from_utf8_lossy(input);
    names::quote_with_suggestion(text, [&"briefing".to_owned()]);
    let mut parser = blindrelay::media::framing::FrameParser::default();
    parser.push_bytes(input);
    let filters = ["Name!=Bo".parse().unwrap()];
    let options = spreadsheet::ReadOptions {
        column: Some("Contact"),
        filters: &filters,
        checks_status: true,
        requires_all_rows: true,
    };
    let is_valid = |spreadsheet: spreadsheet::Spreadsheet| spreadsheet.invalid_rows.is_empty();
    let results = [
        spreadsheet::parse_spreadsheet(text, &spreadsheet::ReadOptions::default()).is_ok_and(is_valid),
        spreadsheet::parse_spreadsheet(text, &options).is_ok_and(is_valid),
        hosts::parse_hosts(text, &|name| Ok(vec![([192, 0, 2, 1], name.port).into()])).is_ok(),
        names::parse_address(text).is_ok(),
        names::parse_label(text).is_ok(),
        blindrelay::expiry::parse_duration(text).is_ok(),
        matches!(parser.take_frame(), Ok(Some(_))),
    ];
    results.contains(&true)
}

pub fn create_cli_inputs() -> Vec<Vec<u8>> {
    let [relay_key, roster_key] = [&FIXTURE.relays, &FIXTURE.roster].map(|servers| servers[0].0.public().to_text());
    let inputs = [
        "\u{feff}Subscribers\r\n\r\nName;E-Mail\r\n\"Ada; L.\";Ada@Example.org\r\nBo;bo@example.org\r\n",
        "Name\tContact\nAda\tada@example.org\n",
        "ada@example.org\nbo@example.org\n",
        &format!("email,public key\nada@example.org,{}\n", *relay_key),
        &format!("# hosts\nrelay 127.0.0.1:100 {} west\nroster,[::1]:200,{}\n", *relay_key, *roster_key),
        &format!(
            "bootstrap a.example:1\nrelay b.example:1 wss://b.example {}\nroster [::1]:2 {}",
            *relay_key, *roster_key
        ),
        "briefing",
        "30d",
        "\u{3}\0\0\u{3}abc",
    ];
    inputs.map(|input| input.as_bytes().to_vec()).into()
}

pub fn parse_scenario(input: &[u8]) -> bool {
    let result = Scenario::parse(&String::from_utf8_lossy(input)).map_err(|error| error.to_string());
    result.map(|scenario| (scenario.get_duration(), scenario.get_ramp_end())).is_ok()
}

pub fn read_scenarios() -> Vec<Vec<u8>> {
    let entries = Path::new(env!("CARGO_MANIFEST_DIR")).join("../scenarios").read_dir().unwrap();
    let paths = entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("toml".as_ref()));
    paths.map(|path| std::fs::read(path).unwrap()).collect()
}
