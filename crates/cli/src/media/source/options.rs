//! The flags that name an input and declare its mode.
//!
//! A pipe does not show whether it carries a microphone, whose earlier audio the other party must not get, or a file, which
//! must arrive whole. So a call refuses it unless the user declares which it is.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use blindrelay_proto::bundle::MAX_LAYER_COUNT;
use clap::builder::NonEmptyStringValueParser;
use clap::{Args, ValueEnum};

use crate::failure::failure;
use crate::media::endpoint::{MediaEndpoint, MediaFormat, parse_input};

const DEFAULT_VIDEO_KBPS: u32 = 1200;

#[derive(Args)]
#[cfg_attr(test, derive(Default))]
pub struct SourceOptions {
    /// The media to send: - for standard input, udp://IP:PORT to listen for datagrams, or synthetic for test data
    /// [default: synthetic]
    #[arg(long, short, value_name = "SOURCE", value_parser = parse_input)]
    input: Option<MediaEndpoint>,
    /// Send the standard output of this shell command. A call starts it at each answer and stops it at the hang-up;
    /// a broadcast restarts it if it fails
    #[arg(long, value_name = "COMMAND", conflicts_with = "input", value_parser = NonEmptyStringValueParser::new())]
    input_command: Option<String>,
    /// Whether the input is live or a file. A call needs it for a pipe and for udp://, and without it a signal makes
    /// `publish` of a pipe fail [default: file for a regular file, otherwise live]
    #[arg(long, value_name = "MODE")]
    input_mode: Option<InputMode>,
    /// The format of the input
    #[arg(long, value_name = "FORMAT", default_value = "auto")]
    pub(super) input_format: MediaFormat,
    /// Allow a udp:// input off loopback, where anyone on the network can read and inject media
    #[arg(long)]
    allow_remote_input: bool,
    /// The bitrate of synthetic video, or one for each rendition, as in 100,450,1200; 0 sends only the 32 kbit/s audio
    /// [default: 1200]
    #[arg(long, value_name = "RATES", value_delimiter = ',')]
    #[arg(value_parser = clap::value_parser!(u32).range(..=20_000))]
    video_kbps: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum InputMode {
    /// Drop what arrives before the answer of a call, or during a pause
    Live,
    /// Send everything from the first byte, and fail unless all of it is confirmed
    File,
}

/// The command that sends the input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderRole {
    Publisher,
    Standby,
    Caller,
    Listener,
}

impl SenderRole {
    pub fn is_call_party(self) -> bool {
        matches!(self, Self::Caller | Self::Listener)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum InputKind {
    Synthetic { rates_kbps: Vec<u32> },
    Standard,
    Udp(SocketAddr),
    Command(String),
}

impl SourceOptions {
    pub fn is_standard_input(&self) -> bool {
        matches!(self.input, Some(MediaEndpoint::Standard))
    }

    /// Returns whether the input is test data because no flag names one.
    pub fn is_unnamed(&self) -> bool {
        self.input.is_none() && self.input_command.is_none()
    }

    /// Returns whether `mode` is only assumed: the input is a pipe that may as well carry a file.
    pub(super) fn is_mode_assumed(&self, role: SenderRole, mode: InputMode) -> bool {
        // A standby drops its input until the takeover, so that cannot be a file.
        role == SenderRole::Publisher
            && mode == InputMode::Live
            && self.is_standard_input()
            && self.input_mode.is_none()
    }

    /// Returns what the user must know about the input before it is sent.
    pub(super) fn get_warning(&self, role: SenderRole) -> Option<&'static str> {
        let is_external = matches!(self.input, Some(MediaEndpoint::Standard | MediaEndpoint::Udp(_)));
        if is_external && role.is_call_party() && self.input_mode == Some(InputMode::Live) {
            return Some(
                "--input-mode live cannot detect an encoder's backlog, so the other party receives what the encoder \
                 captured before the answer and writes after it; --input-command prevents that",
            );
        }
        (self.is_unnamed() && self.video_kbps.is_empty())
            .then_some("without --input-command or --input, this sends test data")
    }

    /// Fails if both the media and the file at `path`, which is read to its end, are standard input.
    pub fn check_exclusive_input(&self, path: Option<&Path>, description: &str) -> Result<()> {
        if self.is_standard_input() && path == Some(Path::new("-")) {
            return Err(failure!(
                InvalidInput,
                "--input - and {description} cannot both be standard input; name a file"
            ));
        }
        Ok(())
    }

    pub(super) fn select_kind(&self) -> Result<InputKind> {
        if self.video_kbps.len() >= MAX_LAYER_COUNT {
            return Err(failure!(InvalidInput, "--video-kbps takes at most {} rates", MAX_LAYER_COUNT - 1));
        }
        if let Some(script) = &self.input_command {
            return Ok(InputKind::Command(script.clone()));
        }
        match self.input {
            Some(MediaEndpoint::Standard) => Ok(InputKind::Standard),
            Some(endpoint @ MediaEndpoint::Udp(address)) => {
                endpoint.check_loopback(self.allow_remote_input, "--allow-remote-input")?;
                Ok(InputKind::Udp(address))
            }
            None if self.input_mode.is_some() => {
                Err(failure!(InvalidInput, "--input-mode needs an input; add --input - for standard input"))
            }
            _ if !self.video_kbps.is_empty() => Ok(InputKind::Synthetic { rates_kbps: self.video_kbps.clone() }),
            _ => Ok(InputKind::Synthetic { rates_kbps: vec![DEFAULT_VIDEO_KBPS] }),
        }
    }

    /// `is_regular_file` is whether `kind` is standard input that is redirected from a regular file.
    pub(super) fn select_mode(&self, kind: &InputKind, role: SenderRole, is_regular_file: bool) -> Result<InputMode> {
        match (self.input_mode, kind) {
            (Some(InputMode::File), InputKind::Udp(_) | InputKind::Synthetic { .. }) => {
                Err(failure!(InvalidInput, "--input-mode file needs an input that ends: --input - or --input-command"))
            }
            (Some(InputMode::Live), _) if is_regular_file => {
                Err(failure!(InvalidInput, "standard input is a regular file, which is not live; omit --input-mode"))
            }
            (Some(mode), _) => Ok(mode),
            (None, _) if is_regular_file => Ok(InputMode::File),
            (None, InputKind::Standard | InputKind::Udp(_)) if role.is_call_party() => Err(failure!(
                InvalidInput,
                "this input can contain media from before the answer. For a microphone or a camera, use \
                 --input-command 'ENCODER', which starts it at the answer. Otherwise add --input-mode file to send all \
                 of a pipe, or --input-mode live to drop what arrives before the answer"
            )),
            (None, _) => Ok(InputMode::Live),
        }
    }
}

#[test]
fn mode_is_declared_or_follows_from_the_type_of_the_input() {
    use InputMode::{File, Live};

    let (udp, command) = (InputKind::Udp(([127, 0, 0, 1], 5000).into()), InputKind::Command("true".into()));
    // The declared mode, the input, whether it is a regular file, and the modes of a call and of a broadcast.
    let cases = [
        (None, &InputKind::Standard, false, [None, Some(Live)]),
        (None, &InputKind::Standard, true, [Some(File); 2]),
        (None, &udp, false, [None, Some(Live)]),
        (None, &command, false, [Some(Live); 2]),
        (Some(File), &command, false, [Some(File); 2]),
        (Some(File), &InputKind::Standard, false, [Some(File); 2]),
        (Some(File), &udp, false, [None; 2]),
        (Some(Live), &udp, false, [Some(Live); 2]),
        (Some(Live), &InputKind::Standard, true, [None; 2]),
    ];
    for (input_mode, kind, is_regular_file, expected_modes) in cases {
        let options = SourceOptions { input_mode, ..SourceOptions::default() };
        for roles in [[SenderRole::Caller, SenderRole::Publisher], [SenderRole::Listener, SenderRole::Standby]] {
            let modes = roles.map(|role| options.select_mode(kind, role, is_regular_file).ok());
            assert_eq!(modes, expected_modes, "{input_mode:?}, {kind:?}, is_regular_file {is_regular_file}");
        }
    }
}
