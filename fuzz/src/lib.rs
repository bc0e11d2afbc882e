//! The fuzz targets and their seeds. `README.md` describes each target.

mod conversations;
mod fixture;
mod inputs;

use conversations::mutator::{self, Mutator};
use conversations::{cluster, link, signals};
use inputs::{binary, bundle_chain, codec_strings, gateway, manifests, mpegts, quic, text, timed_text};

/// How a target interprets its input.
enum Kind {
    /// The input is the parser's input. The first function returns whether the parser accepted it, and the second
    /// returns valid inputs.
    Parser(fn(&[u8]) -> bool, fn() -> Vec<Vec<u8>>),
    /// The input lists edits to the messages of a valid exchange between live state machines. The function returns
    /// whether the exchange still achieved everything that it does without edits.
    Conversation(fn(&Mutator) -> bool),
}

const TARGETS: &[(&str, Kind)] = &[
    ("link_datagrams", Kind::Conversation(link::run_with_edited_datagrams)),
    ("link_plaintext", Kind::Conversation(link::run_with_edited_plaintext)),
    ("relay_messages", Kind::Conversation(cluster::run_relay_cluster)),
    ("roster_messages", Kind::Conversation(cluster::run_roster_cluster)),
    ("broadcast_signals", Kind::Conversation(signals::run_broadcast)),
    ("call_signals", Kind::Conversation(signals::run_call)),
    ("manifest_download", Kind::Conversation(manifests::run_download)),
    ("message", Kind::Parser(binary::parse_message, binary::create_messages)),
    ("bundle", Kind::Parser(binary::parse_bundle, binary::create_bundles)),
    ("bundle_chain", Kind::Parser(bundle_chain::forward_bundles, bundle_chain::create_chains)),
    ("key_update", Kind::Parser(binary::parse_key_update, binary::create_key_updates)),
    ("sframe", Kind::Parser(binary::parse_sframe, binary::create_sframes)),
    ("erasure", Kind::Parser(binary::reconstruct_block, binary::create_blocks)),
    ("stored_record", Kind::Parser(text::parse_record, text::create_records)),
    ("cli_input", Kind::Parser(text::parse_cli_input, text::create_cli_inputs)),
    ("manifest_fetch", Kind::Parser(manifests::handle_fetch_input, manifests::create_fetch_inputs)),
    ("gateway_message", Kind::Parser(gateway::parse_message, gateway::create_messages)),
    ("quic_frames", Kind::Parser(quic::send_packets, quic::create_packets)),
    ("mpegts", Kind::Parser(mpegts::parse_stream, mpegts::create_streams)),
    ("codec_strings", Kind::Parser(codec_strings::parse_frame, codec_strings::create_frames)),
    ("web_vtt", Kind::Parser(timed_text::parse_web_vtt, timed_text::create_web_vtt_files)),
    ("frame_extensions", Kind::Parser(timed_text::parse_extensions, timed_text::create_extensions)),
    ("scenario", Kind::Parser(text::parse_scenario, text::read_scenarios)),
];

impl Kind {
    fn run_input(&self, input: &[u8]) -> bool {
        match self {
            Self::Parser(parse, _) => parse(input),
            Self::Conversation(run) => run(&Mutator::new(input)),
        }
    }

    fn create_seeds(&self) -> Vec<Vec<u8>> {
        match self {
            Self::Parser(_, create_seeds) => create_seeds(),
            Self::Conversation(run) => mutator::create_seeds(mutator::record_messages(*run).len()),
        }
    }
}

/// Runs the target `name` on `input`, and panics if that finds a defect.
pub fn run_target(name: &str, input: &[u8]) {
    let (_, kind) = TARGETS.iter().find(|(candidate, _)| *candidate == name).expect("name is in TARGETS");
    kind.run_input(input);
}

/// Returns the name and the seeds of each target.
pub fn create_all_seeds() -> impl Iterator<Item = (&'static str, Vec<Vec<u8>>)> {
    TARGETS.iter().map(|(name, kind)| (*name, kind.create_seeds()))
}

/// A target whose seeds are rejected, or whose input has no effect, would pass without reaching any code.
#[test]
fn every_target_accepts_its_seeds_and_rejects_some_input() {
    for (name, kind) in TARGETS {
        let seeds = kind.create_seeds();
        assert!(!seeds.is_empty(), "{name} has no seeds");
        for (index, seed) in seeds.iter().enumerate() {
            assert!(kind.run_input(seed), "{name} rejects seed {index}");
        }
        let invalid_input = match kind {
            Kind::Parser(..) => vec![0xFF; 3],
            Kind::Conversation(_) => mutator::encode_drops(10_000),
        };
        assert!(!kind.run_input(&invalid_input), "{name} accepts invalid input");
    }
}
