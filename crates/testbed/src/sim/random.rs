//! Small random scenarios with dense faults. One seed gives one scenario file.

use std::fmt::Write;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::plan::create_generator;
use crate::report::{Report, TimelineEntry};

/// The schedules from this seed on have external key distributors.
const FIRST_DISTRIBUTOR_SEED: u64 = 1_000_000_000_000;
/// The schedules from this seed on draw zones and renditions, and have distributors in half of the cases.
const FIRST_ZONE_SEED: u64 = 2_000_000_000_000;
/// The schedules from this seed on also draw a standby, restarts during its takeover, and long round trips.
const FIRST_STANDBY_SEED: u64 = 3_000_000_000_000;
/// Faults start within this range of seconds. It is short, so that they overlap.
const FAULT_START_RANGE: std::ops::Range<f64> = 2.0..14.0;
/// Every client must play again this long after the last fault has ended.
const RECOVERY_S: f64 = 10.0;
/// The seconds in which recovery is checked, and the run's uncounted tail.
const FINAL_S: f64 = 5.0;
/// The part of a bounded link that is meant for the audio, its repair and the control messages.
const MIN_BOTTLENECK_KBPS: u32 = 250;

struct Builder {
    generator: ChaCha8Rng,
    relay_count: u32,
    roster_count: u32,
    distributor_count: u32,
    zone_count: u32,
    has_calls: bool,
    events: String,
    last_end_s: f64,
}

impl Builder {
    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.generator).expect("there is at least one option")
    }

    fn draw_seconds(&mut self, range: std::ops::Range<f64>) -> f64 {
        (self.generator.random_range(range) * 100.0).round() / 100.0
    }

    /// Most faults are brief. Some outlast a generation, and a few outlast the freshness window and the caches.
    fn draw_duration(&mut self) -> f64 {
        let range = self.choose(&[(0.05, 1.0), (0.05, 1.0), (1.0, 5.0), (1.0, 5.0), (1.0, 5.0), (5.0, 13.0)]);
        self.draw_seconds(range.0..range.1)
    }

    fn draw_relay_target(&mut self) -> String {
        if self.zone_count > 1 && self.generator.random_bool(0.2) {
            return format!("target = \"relay:zone\", count = {}", self.relay_count.div_ceil(self.zone_count));
        }
        let selector = self.choose(&["random", "busiest", "ingest", "interior", "all"]);
        let count = if self.generator.random_bool(0.7) { 1 } else { self.generator.random_range(1..=self.relay_count) };
        format!("target = \"relay:{selector}\", count = {count}")
    }

    fn draw_client_target(&mut self) -> String {
        match self.generator.random_range(0..if self.has_calls { 4 } else { 3 }) {
            0 | 1 => "target = \"publisher:b\"".to_owned(),
            2 => format!("target = \"viewer:random\", count = {}", self.generator.random_range(1..=4)),
            _ => format!("target = \"caller:random\", count = {}", self.generator.random_range(1..=2)),
        }
    }

    fn draw_target(&mut self) -> String {
        match self.generator.random_range(0..if self.distributor_count > 0 { 5 } else { 3 }) {
            0 => self.draw_relay_target(),
            1 => self.draw_client_target(),
            3.. => {
                let count = self.generator.random_range(1..=self.distributor_count);
                format!("target = \"distributor:random\", count = {count}")
            }
            _ => format!("target = \"roster:random\", count = {}", self.generator.random_range(1..=self.roster_count)),
        }
    }

    fn add_event(&mut self, at_s: f64, action: &str, keys: &str, duration_s: Option<f64>) {
        let duration = duration_s.map(|duration_s| format!(", duration_s = {duration_s}")).unwrap_or_default();
        writeln!(self.events, "    {{ at_s = {at_s}, action = \"{action}\", {keys}{duration} }},")
            .expect("a string grows as required");
        self.last_end_s = self.last_end_s.max(at_s + duration_s.unwrap_or(0.0));
    }

    /// Adds one fault. `damaged_disk_count` counts the roster disks that were lost, which must stay a minority (I8).
    fn add_fault(&mut self, damaged_disk_count: &mut u32) {
        let at_s = self.draw_seconds(FAULT_START_RANGE);
        let duration_s = Some(self.draw_duration());
        let (action, keys) = match self.generator.random_range(0..13) {
            0 if *damaged_disk_count < self.roster_count / 2 => {
                *damaged_disk_count += 1;
                let stale = format!("\"stale\", disk_at_s = {}", self.draw_seconds(0.0..at_s - 0.1));
                ("kill", format!("target = \"roster:random\", disk = {}", self.choose(&["\"empty\"", &stale])))
            }
            0..=3 => ("kill", self.draw_target()),
            4 | 5 => ("pause", self.draw_target()),
            6 | 7 => {
                let peer = self.choose(&[
                    "",
                    "",
                    ", peer = \"roster:all\"",
                    ", peer = \"relay:ingest\"",
                    ", peer = \"roster:random\"",
                ]);
                let is_distributor = self.distributor_count > 0 && self.generator.random_bool(0.3);
                let peer = if is_distributor { ", peer = \"distributor:all\"" } else { peer };
                ("partition", format!("{}{peer}, one_way = {}", self.draw_target(), self.choose(&[false, true])))
            }
            8 => ("set_link", format!("{}, link = \"bad\"", self.draw_target())),
            12 => {
                let target = self.choose(&["busiest", "ingest", "interior"]);
                let link = self.choose(&["lossy", "slow", "narrow"]);
                ("set_link", format!("target = \"relay:{target}\", link = \"{link}\""))
            }
            9 if self.generator.random_bool(0.5) => ("drain", self.draw_relay_target()),
            9 => {
                let target = self.draw_client_target();
                return self.add_event(at_s, "rebind", &target, None);
            }
            _ => {
                let mode = self.choose(&["alter", "replay", "forge", "delay"]);
                if mode == "delay" {
                    self.last_end_s = self.last_end_s.max(at_s + 8.0);
                }
                let (percent, replace) = (self.choose(&[10, 50, 100]), self.choose(&[false, true]));
                let target = self.draw_relay_target();
                ("tamper", format!("{target}, mode = \"{mode}\", percent = {percent}, replace = {replace}"))
            }
        };
        self.add_event(at_s, action, &keys, duration_s);
        // A removal during a fault is the hardest case for P3.
        if self.generator.random_bool(0.4) {
            let removal_s = self.draw_seconds(at_s - 0.5..at_s + 1.0);
            self.add_event(removal_s, "remove", "broadcast = \"b\"", None);
        }
    }

    /// Restarts the publisher at about the time at which its standby registers, after 1 s of silence. Both go live only
    /// if the restarted one is the more distant, so that it misses the standby's write.
    fn add_concurrent_start(&mut self) {
        let (at_s, duration_s) = (self.draw_seconds(FAULT_START_RANGE), self.draw_seconds(0.05..0.35));
        self.add_event(at_s, "set_link", "target = \"publisher:b\", link = \"distant\"", Some(4.0));
        self.add_event(at_s, "kill", "target = \"publisher:b\"", Some(duration_s));
    }

    /// Raises the round trip of the publisher or of a distributor to up to 2 s, with a removal. Returns the link's table.
    fn add_long_queue(&mut self) -> String {
        let target = match self.distributor_count > 0 && self.generator.random_bool(0.5) {
            true => "distributor:random",
            false => "publisher:b",
        };
        let (at_s, duration_s) = (self.draw_seconds(2.0..8.0), self.draw_seconds(8.0..16.0));
        let rtt_ms = self.generator.random_range(8..=20) * 100;
        let keys = format!("target = \"{target}\", link = \"queue\"");
        self.add_event(at_s, "set_link", &keys, Some(duration_s));
        let removal_s = self.draw_seconds(at_s..at_s + duration_s);
        self.add_event(removal_s, "remove", "broadcast = \"b\"", None);
        format!("\n[link.queue]\nrtt_ms = {rtt_ms}\n")
    }

    fn add_churn(&mut self) {
        let at_s = self.draw_seconds(FAULT_START_RANGE);
        let action = self.choose(&["join", "join", "leave", "remove"]);
        let keys = format!(
            "broadcast = \"b\", count = {}",
            self.generator.random_range(1..=if action == "join" { 6 } else { 2 })
        );
        let duration_s = (action != "remove").then(|| self.draw_seconds(0.0..2.0));
        self.add_event(at_s, action, &keys, duration_s);
    }

    fn draw_link(&mut self, name: &str) -> String {
        let (loss_percent, rtt_ms) = (self.choose(&[0, 5, 15, 20]), self.choose(&[2, 20, 80, 150]));
        let (burst_length, jitter_ms) = (self.choose(&[1, 1, 3]), self.choose(&[0, 10]));
        let (reorder_percent, duplicate_percent) = (self.choose(&[0, 0, 0, 10, 70]), self.choose(&[0, 0, 10]));
        format!(
            "[link.{name}]\nloss_percent = {loss_percent}\nmean_burst_length = {burst_length}\nrtt_ms = {rtt_ms}\n\
             jitter_ms = {jitter_ms}\nreorder_percent = {reorder_percent}\nduplicate_percent = {duplicate_percent}\n"
        )
    }

    /// Returns the keys of a bottleneck of `kbps`.
    fn draw_bottleneck(&mut self, kbps: u32) -> String {
        let queue = self.choose(&[
            "queue_ms = 20",
            "queue_ms = 200",
            "queue_ms = 2000",
            "queue = \"codel\"",
            "queue = \"policer\"\nbucket_bytes = 16000",
        ]);
        format!("bandwidth_kbps = {kbps}\n{queue}\n")
    }

    /// Half of the clients' links are bounded. Each bound has room for the audio, and most have room for the video.
    fn draw_client_link(&mut self, video_kbps: u32) -> String {
        let mut link = self.draw_link("client");
        link += &match self.generator.random_range(0..8) {
            0 => self.draw_bottleneck(MIN_BOTTLENECK_KBPS + video_kbps / 2),
            1 | 2 => self.draw_bottleneck(MIN_BOTTLENECK_KBPS + 3 * video_kbps),
            3 => format!("bandwidth_kbps = {}\nqueue_ms = 100\ncompeting_flow_count = 2\n", 4000 + 5 * video_kbps),
            _ => String::new(),
        };
        link + &format!(
            "mtu = {}\nblocked_relay_percent = {}\nclock_rate_percent = {}\n",
            self.choose(&[0, 0, 0, 1000, 1280]),
            self.choose(&[0, 0, 0, 40]),
            self.choose(&[0, 0, 0, 7]),
        )
    }

    fn draw_uplink(&mut self, video_kbps: u32) -> String {
        let mut link = self.draw_link("uplink");
        if self.generator.random_bool(0.4) {
            link += &self.draw_bottleneck(2 * MIN_BOTTLENECK_KBPS + 3 * video_kbps);
        }
        link
    }

    /// High rates are rare, because they take most of the CPU time.
    fn draw_video_kbps(&mut self) -> u32 {
        let rates: &[u32] =
            if self.generator.random_bool(0.05) { &[5000, 20_000] } else { &[0, 60, 100, 100, 200, 1200] };
        self.choose(rates)
    }

    /// Returns the keys of a video whose highest rendition has `video_kbps`. The uplink has room for all renditions.
    fn draw_renditions(&mut self, video_kbps: u32) -> String {
        let format_rendition =
            |kbps: u32, interval_s: u32| format!("{{ kbps = {kbps}, keyframe_interval_s = {interval_s} }}");
        let mut renditions = vec![format_rendition(video_kbps / 3, self.choose(&[1, 2]))];
        renditions.extend(self.generator.random_bool(0.5).then(|| format_rendition(video_kbps * 3 / 5, 2)));
        renditions.push(format_rendition(video_kbps, 2));
        format!("renditions = [{}]", renditions.join(", "))
    }

    fn draw_simulator_table(&mut self) -> String {
        let mut control_faults = String::new();
        for _ in 0..self.choose(&[0, 0, 1, 2]) {
            let at_s = self.draw_seconds(FAULT_START_RANGE);
            let duration_s = self.draw_duration();
            self.last_end_s = self.last_end_s.max(at_s + duration_s);
            let [drop_percent, alter_percent, replay_percent] = [(); 3].map(|()| self.choose(&[0, 10, 50, 100]));
            let relay = self.generator.random_range(0..self.relay_count);
            control_faults += &format!(
                "\n    {{ relay = {relay}, at_s = {at_s}, duration_s = {duration_s}, drop_percent = {drop_percent}, \
                 alter_percent = {alter_percent}, replay_percent = {replay_percent} }},"
            );
        }
        let mut duplicates = String::new();
        if self.distributor_count > 0 && self.generator.random_bool(0.3) {
            let (at_s, duration_s) = (self.draw_seconds(FAULT_START_RANGE), self.draw_duration());
            self.last_end_s = self.last_end_s.max(at_s + duration_s);
            let index = self.generator.random_range(0..self.distributor_count);
            duplicates =
                format!("duplicates = [{{ distributor = {index}, at_s = {at_s}, duration_s = {duration_s} }}]\n");
        }
        format!(
            "[simulator]\nmax_drift_ppm = {}\nmax_wall_step_s = {}\nis_kill_power_loss = {}\n\
             requires_recovery = true\ncontrol_faults = [{control_faults}]\n{duplicates}",
            self.choose(&[0, 100, 500]),
            self.choose(&[0, 3600, 30 * 86_400]),
            self.choose(&[false, true, true]),
        )
    }
}

/// Returns the text of the scenario of `seed`.
pub fn generate_schedule(seed: u64) -> String {
    let mut generator = create_generator(seed, "random schedule", 0);
    let (relay_count, has_calls) = (generator.random_range(1..=4), generator.random_bool(0.5));
    let roster_count = [1, 3, 3, 5][generator.random_range(0..4)];
    let has_zones = seed >= FIRST_ZONE_SEED;
    let zone_count = if has_zones { generator.random_range(relay_count.min(2)..=relay_count.min(3)) } else { 1 };
    let zone_key = if has_zones { format!("zone_count = {zone_count}\n") } else { String::new() };
    let has_distributors = if has_zones { generator.random_bool(0.5) } else { seed >= FIRST_DISTRIBUTOR_SEED };
    let (distributor_count, distributor_keys) = if has_distributors {
        let (count, old_percent) = (generator.random_range(1..=4), [0, 0, 30][generator.random_range(0..3)]);
        (count, format!("distributor_count = {count}\nold_ticket_percent = {old_percent}\n"))
    } else {
        (0, String::new())
    };
    let mut builder = Builder {
        generator,
        relay_count,
        roster_count,
        distributor_count,
        zone_count,
        has_calls,
        events: String::new(),
        last_end_s: 0.0,
    };
    let mut damaged_disk_count = 0;
    (0..builder.generator.random_range(1..=6)).for_each(|_| builder.add_fault(&mut damaged_disk_count));
    (0..builder.generator.random_range(1..=4)).for_each(|_| builder.add_churn());
    let has_standby = seed >= FIRST_STANDBY_SEED && builder.generator.random_bool(0.7);
    if has_standby {
        (0..builder.generator.random_range(0..=3)).for_each(|_| builder.add_concurrent_start());
    }
    let has_queue = seed >= FIRST_STANDBY_SEED && builder.generator.random_bool(0.6);
    let queue_link = if has_queue { builder.add_long_queue() } else { String::new() };
    let distant_link = if has_standby { "\n[link.distant]\nrtt_ms = 300\n" } else { "" };
    let [restart_key, standby_key] =
        if has_standby { ["is_restart_immediate = true\n", "standby = true\n"] } else { [""; 2] };
    let simulator = builder.draw_simulator_table() + restart_key;
    let duration_s = (builder.last_end_s + RECOVERY_S + FINAL_S).ceil();
    let video_kbps = builder.draw_video_kbps();
    let narrow_kbps = 20 + video_kbps / 3;
    let links =
        [builder.draw_link("server"), builder.draw_uplink(video_kbps), builder.draw_client_link(video_kbps)].join("\n");
    let relay_thread_count = builder.choose(&[1, 1, 2]);
    let earlier_removal_count = builder.choose(&[0, 0, 0, 0, 100, 1000, 1000, 40_000]);
    let (bad_loss_percent, bad_rtt_ms) = (builder.choose(&[20, 50]), builder.choose(&[80, 600, 3000]));
    let (bad_kbps, viewer_count) = (builder.choose(&[0, 0, 100]), builder.generator.random_range(4..=10));
    let has_renditions = has_zones && video_kbps > 0 && builder.generator.random_bool(0.7);
    let video_keys =
        if has_renditions { builder.draw_renditions(video_kbps) } else { format!("video_kbps = {video_kbps}") };
    let calls = if has_calls { "\n[calls]\ncount = 1\nmedia = \"m\"\nvideo_share = 0.5\nramp_s = 1\n" } else { "" };
    format!(
        r#"name = "random"
seed = {seed}
duration_s = {duration_s}
event = [
{events}]

{simulator}
[cluster]
relay_count = {relay_count}
roster_count = {roster_count}
relay_thread_count = {relay_thread_count}
{zone_key}{distributor_keys}
[media.m]
audio_kbps = 24
{video_keys}

{links}{queue_link}{distant_link}
[link.bad]
loss_percent = {bad_loss_percent}
rtt_ms = {bad_rtt_ms}
bandwidth_kbps = {bad_kbps}

[link.lossy]
loss_percent = 50
rtt_ms = 60

[link.slow]
rtt_ms = 3000

[link.narrow]
rtt_ms = 60
bandwidth_kbps = {narrow_kbps}

[network]
backbone = "server"
publisher = "uplink"
clients = {{ client = 1 }}

[[broadcast]]
name = "b"
media = "m"
viewer_count = {viewer_count}
ramp_s = 1
earlier_removal_count = {earlier_removal_count}
{standby_key}{calls}"#,
        events = builder.events,
    )
}

/// Returns what had not recovered by the end of a random schedule. Safety is trivial in a system that has stopped.
pub(super) fn list_stalls(report: &Report) -> Vec<String> {
    let first_index = (report.duration_s - FINAL_S) as usize;
    let find_stall = |(label, timeline): (&str, &[TimelineEntry])| {
        let seconds = timeline.get(first_index..first_index + 2)?;
        let is_stalled = |second: &TimelineEntry| {
            second.playing_count < second.viewer_count || second.delivery.delivered_percent.is_some_and(|it| it < 50.0)
        };
        let (playing_count, count) = (seconds[1].playing_count, seconds[1].viewer_count);
        let percent = seconds[1].delivery.delivered_percent.unwrap_or(0.0);
        seconds.iter().all(is_stalled).then(|| {
            format!("{RECOVERY_S} s after the last fault, {playing_count} of {count} {label} play, with {percent:.0}% delivered")
        })
    };
    let timelines = [("viewers", &report.viewers.timeline[..]), ("call parties", &report.calls.audio.timeline)];
    timelines.into_iter().filter_map(find_stall).collect()
}
