//! The title, the captions, the questions and the audience's totals of `publish`, and their counterparts in `watch`.

mod captions;
mod input_clock;
mod moderation;
mod viewer;

use std::cell::Cell;
use std::future::pending;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use blindrelay_client::{AudienceSummary, BroadcastInfo, Publisher, PublisherStatus, UplinkHealth, get_now};
use blindrelay_proto::UnixTime;
use clap::Args;
use serde_json::json;

pub use self::captions::CaptionInput;
pub use self::moderation::Moderator;
pub use self::viewer::{ViewerAudience, ViewerAudienceOptions};
use super::line_input::{check_line_input, is_same_input};
use crate::expiry::parse_duration;
use crate::failure::failure;
use crate::output::{Output, format_count};

/// The least time between two lines about the audience for a person.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args)]
#[command(next_help_heading = "Audience")]
pub struct AudienceOptions {
    /// Show this title to viewers, also while they wait
    #[arg(long, value_name = "TEXT")]
    title: Option<String>,
    /// Tell waiting viewers when the broadcast starts: in UTC, such as 2027-03-01T18:00:00Z, or from now, such as 15m
    #[arg(long, value_name = "TIME", value_parser = parse_start_time)]
    start_time: Option<UnixTime>,
    /// Send WebVTT captions: those of a file at their times in the input, and those from a named pipe as they arrive
    #[arg(long, value_name = "FILE")]
    captions: Option<PathBuf>,
    /// Let subscribers send questions, and print them with their numbers
    #[arg(long)]
    questions: bool,
    /// Read commands from a named pipe or a terminal: show NUMBER, hide, mute NUMBER, unmute NUMBER, open, close, title TEXT
    #[arg(long, value_name = "FILE")]
    moderation_input: Option<PathBuf>,
}

fn parse_start_time(text: &str) -> Result<UnixTime, String> {
    let time = humantime::parse_rfc3339(text).ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    time.map(|time| UnixTime(time.as_secs()))
        .or_else(|| parse_duration(text).ok().map(|duration| get_now().wall + duration))
        .ok_or_else(|| "expected a time in UTC such as 2027-03-01T18:00:00Z, or a duration such as 15m".to_owned())
}

/// What `publish` exchanges with its audience besides the media.
pub struct PublisherAudience {
    pub captions: Option<CaptionInput>,
    pub moderator: Moderator,
    output: Output,
    /// What was last printed, and when the next line for a person is due.
    report: Cell<(AudienceSummary, UplinkHealth, u64)>,
    next_report_time: Cell<Instant>,
}

impl PublisherAudience {
    /// Checks the flags, which precedes any traffic.
    pub fn new(options: AudienceOptions, output: Output) -> Result<Self> {
        let mut info = BroadcastInfo::default();
        (info.title, info.start_time) = (options.title.unwrap_or_default(), options.start_time);
        info.accepts_questions = options.questions;
        let info = info.normalize().map_err(|error| failure!(InvalidInput, "--title: {error}"))?;
        options.moderation_input.iter().try_for_each(|path| check_line_input("--moderation-input", path))?;
        if let (Some(captions), Some(commands)) = (&options.captions, &options.moderation_input)
            && is_same_input(captions, commands)
        {
            return Err(failure!(InvalidInput, "--captions and --moderation-input need a pipe or a terminal each"));
        }
        Ok(Self {
            captions: options.captions.map(|path| CaptionInput::open(path, output)).transpose()?,
            moderator: Moderator::new(output, info, options.moderation_input),
            output,
            report: Cell::new((AudienceSummary::default(), UplinkHealth::Good, 0)),
            next_report_time: Cell::new(Instant::now()),
        })
    }

    /// Passes the info, the commands and the captions to `publisher`, and prints its questions. It never returns.
    pub async fn send_inputs(&self, publisher: &Publisher) {
        let send_captions = async {
            if let Some(captions) = &self.captions {
                captions.send_cues(publisher).await;
            }
        };
        tokio::join!(self.moderator.run_commands(publisher), self.moderator.print_questions(publisher), send_captions);
        pending().await
    }

    /// Prints the audience, the uplink's health and the queued questions of `status`, if they have changed.
    pub fn report_status(&self, status: &PublisherStatus) {
        let (Some(summary), Some(uplink)) = (status.audience_summary, status.uplink) else { return };
        let report = (summary, uplink.health, status.queued_question_count);
        if report == self.report.get() || (!self.output.is_json && Instant::now() < self.next_report_time.get()) {
            return;
        }
        self.report.set(report);
        self.next_report_time.set(Instant::now() + REPORT_INTERVAL);
        let AudienceSummary { viewer_count, stalled_count, rendition_counts, .. } = summary;
        let health: &str = uplink.health.into();
        let mut parts = vec![format_count(viewer_count as usize, "viewer"), format!("{stalled_count} stalled")];
        if rendition_counts[1..].iter().any(|count| *count > 0) {
            let used = rendition_counts.iter().enumerate().filter(|(_, count)| **count > 0);
            parts.extend(used.map(|(number, count)| match number {
                0 => format!("{count} without video"),
                _ => format!("{count} on rendition {number}"),
            }));
        }
        self.output.print_notice(
            json!({
                "event": "audience",
                "viewer_count": viewer_count,
                "stalled_count": stalled_count,
                "rendition_counts": rendition_counts,
                "queued_question_count": status.queued_question_count,
                "uplink": health,
            }),
            format_args!("audience: {}; the uplink is {health}", parts.join(", ")),
        );
    }
}
