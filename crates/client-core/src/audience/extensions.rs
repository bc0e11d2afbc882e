//! The encoding of a frame's extensions: `(type: u8, value: bytes)*`, ended by type 0 or by the end of the plaintext.
//! A value may have fields after the known ones.

use std::time::Duration;

use blindrelay_proto::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::text::normalize_message;
use super::{BroadcastInfo, Caption};

const CAPTION_TYPE: u8 = 1;
const INFO_TYPE: u8 = 2;
const CARRIER_TYPE: u8 = 3;

/// The timed text in one frame.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Extensions {
    /// Each with its ID, which a repeat shares.
    pub(super) captions: Vec<(u64, Caption)>,
    pub(crate) info: Option<BroadcastInfo>,
    /// Set if the frame exists only for its extensions: whether the publisher's input is idle.
    pub(crate) carrier: Option<bool>,
}

fn append_extension(bytes: &mut Vec<u8>, extension_type: u8, value: &impl Serialize) {
    bytes.extend(codec::encode(&(extension_type, codec::encode(value))));
}

fn decode_value<Value: DeserializeOwned>(bytes: &[u8]) -> Option<Value> {
    codec::decode_prefix(bytes).ok().map(|(value, _later_fields)| value)
}

fn decode_caption(bytes: &[u8]) -> Option<(u64, Caption)> {
    let (id, start_time_us, duration_ms, text): (_, _, u32, String) = decode_value(bytes)?;
    let duration = Duration::from_millis(duration_ms.into());
    Some((id, Caption { text: normalize_message(&text).ok()?, start_time_us, duration }))
}

impl Extensions {
    /// Returns the encoding. Two encodings can be concatenated.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (id, Caption { text, start_time_us, duration }) in &self.captions {
            let duration_ms = u32::try_from(duration.as_millis()).unwrap_or(u32::MAX);
            append_extension(&mut bytes, CAPTION_TYPE, &(id, start_time_us, duration_ms, text));
        }
        self.info.iter().for_each(|info| append_extension(&mut bytes, INFO_TYPE, info));
        self.carrier.iter().for_each(|is_idle| append_extension(&mut bytes, CARRIER_TYPE, is_idle));
        bytes
    }

    /// Returns the known and valid extensions in `bytes`.
    pub fn decode(mut bytes: &[u8]) -> Self {
        let mut extensions = Self::default();
        while let Ok(((extension_type @ 1.., value), remainder)) = codec::decode_prefix::<(u8, &[u8])>(bytes) {
            match extension_type {
                CAPTION_TYPE => extensions.captions.extend(decode_caption(value)),
                INFO_TYPE => {
                    extensions.info = decode_value(value).and_then(|info: BroadcastInfo| info.normalize().ok())
                }
                CARRIER_TYPE => extensions.carrier = decode_value(value),
                _ => {}
            }
            bytes = remainder;
        }
        extensions
    }
}

#[test]
fn unknown_types_later_fields_and_padding_are_skipped() {
    let caption = Caption::new("Hello", Duration::from_secs(2));
    let expected =
        Extensions { captions: vec![(7, caption)], info: Some(BroadcastInfo::default()), carrier: Some(true) };
    let mut bytes = Vec::new();
    append_extension(&mut bytes, 200, &"of a later release");
    bytes.extend(Extensions { carrier: None, ..Extensions::decode(&expected.encode()) }.encode());
    append_extension(&mut bytes, CARRIER_TYPE, &(true, "later field"));
    bytes.extend([0; 9]);
    assert_eq!(Extensions::decode(&bytes), expected);
}
