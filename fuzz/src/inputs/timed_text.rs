//! WebVTT files, and the extensions of a frame.

use blindrelay::input::web_vtt::parse_cues;
use blindrelay_client::node::audience::{Extensions, MAX_TEXT_CHARACTERS, normalize_message};
use blindrelay_proto::codec;

pub fn parse_web_vtt(input: &[u8]) -> bool {
    let Ok(cues) = parse_cues(&String::from_utf8_lossy(input)) else { return false };
    assert!(cues.is_sorted_by_key(|cue| cue.start));
    for cue in &cues {
        assert!((1..=MAX_TEXT_CHARACTERS).contains(&cue.text.chars().count()));
        if let Ok(text) = normalize_message(&cue.text) {
            assert!(!text.contains(|character: char| character.is_control() && character != '\n'));
        }
    }
    !cues.is_empty()
}

pub fn create_web_vtt_files() -> Vec<Vec<u8>> {
    vec![
        b"WEBVTT\n\n00:01.000 --> 00:02.000\nText\n".to_vec(),
        b"WEBVTT - A\r\n\r\nSTYLE\r\n::cue {}\r\n\r\nNOTE a\r\n\r\nid\r\n01:00:02.000 --> 01:00:04.500 line:0 size:50%\r\n\
          <v.a Ada>1 &lt; &#x32; <ruby>a<rt>b</ruby><01:00:03.000><i>c</i>"
            .to_vec(),
    ]
}

pub fn parse_extensions(input: &[u8]) -> bool {
    let extensions = Extensions::decode(input);
    assert_eq!(Extensions::decode(&extensions.encode()), extensions);
    extensions != Extensions::default()
}

pub fn create_extensions() -> Vec<Vec<u8>> {
    let caption = (1_u8, codec::encode(&(7_u64, Some(90_000_u64), 2000_u32, "First\nSecond")));
    let info = (2_u8, codec::encode(&("Title", Some(900_u64), true, Some("Why?"))));
    vec![codec::encode(&caption), codec::encode(&(caption, info, (3_u8, vec![1_u8]), [0_u8; 4]))]
}
