//! The limits of a scenario, and the checks of its references.

use std::collections::BTreeMap;

use super::{Action, Broadcast, Calls, Effect, Event, MAX_RENDITION_COUNT, MediaProfile, Scenario, Selector, Target};

/// The longest run: a day.
pub const MAX_DURATION_S: f64 = 86_400.0;
/// The most viewers and calls that start during one run. The plan holds all of them in memory.
const MAX_CLIENT_COUNT: f64 = 10e6;
const MAX_STREAM_COUNT: f64 = 5000.0;
const MAX_RELAY_COUNT: f64 = 2000.0;
const MAX_ROSTER_COUNT: f64 = 9.0;
const MAX_EARLIER_REMOVAL_COUNT: f64 = 5e6;

pub fn check_range(key: &str, value: impl Into<f64>, minimum: f64, maximum: f64) -> Result<(), String> {
    let value = value.into();
    let is_valid = (minimum..=maximum).contains(&value);
    is_valid.then_some(()).ok_or_else(|| format!("{key} is {value}, but must be between {minimum} and {maximum}"))
}

fn check_reference<T>(key: &str, name: &str, table: &str, profiles: &BTreeMap<String, T>) -> Result<(), String> {
    let is_defined = profiles.contains_key(name);
    is_defined.then_some(()).ok_or_else(|| format!("{key} names `{name}`, but there is no [{table}.{name}]"))
}

/// Names become segments of dotted report paths.
fn check_name(name: &str) -> Result<(), String> {
    let is_valid = !name.is_empty() && !name.contains(|character: char| character == '.' || character.is_control());
    is_valid.then_some(()).ok_or_else(|| "the name is empty, or contains a dot or a control character".to_owned())
}

fn add_context(context: impl std::fmt::Display, result: Result<(), String>) -> Result<(), String> {
    result.map_err(|message| format!("{context}: {message}"))
}

pub fn validate_scenario(scenario: &Scenario) -> Result<(), String> {
    if scenario.name.contains(char::is_control) {
        return Err("name contains a control character".to_owned());
    }
    check_range("duration_s", scenario.duration_s, 1.0, MAX_DURATION_S)?;
    let cluster = &scenario.cluster;
    check_range("cluster.relay_count", cluster.relay_count, 1.0, MAX_RELAY_COUNT)?;
    check_range("cluster.roster_count", cluster.roster_count, 1.0, MAX_ROSTER_COUNT)?;
    check_range(
        "cluster.distributor_count",
        cluster.distributor_count,
        0.0,
        blindrelay_proto::distribution::MAX_DISTRIBUTOR_COUNT as f64,
    )?;
    check_range("cluster.old_ticket_percent", cluster.old_ticket_percent, 0.0, 100.0)?;
    check_range("cluster.relay_thread_count", cluster.relay_thread_count, 1.0, 64.0)?;
    check_range("cluster.zone_count", cluster.zone_count, 0.0, cluster.relay_count.into())?;
    for (name, profile) in &scenario.media {
        add_context(format_args!("media.{name}"), validate_media(profile))?;
    }
    for (name, profile) in &scenario.links {
        add_context(format_args!("link.{name}"), check_name(name))?;
        add_context(format_args!("link.{name}"), profile.validate().map_err(|error| error.to_string()))?;
    }
    validate_network(scenario)?;
    add_context("simulator", scenario.simulator.validate(cluster))?;
    for (index, broadcast) in scenario.broadcasts.iter().enumerate() {
        add_context(format_args!("broadcast `{}`", broadcast.name), validate_broadcast(scenario, index, broadcast))?;
    }
    if let Some(calls) = &scenario.calls {
        add_context("calls", validate_calls(scenario, calls))?;
    }
    for (index, event) in scenario.events.iter().enumerate() {
        add_context(format_args!("event {} ({event})", index + 1), validate_event(scenario, event))?;
    }
    for (path, bound) in &scenario.expect {
        let is_ordered = bound.min.unwrap_or(f64::MIN) <= bound.max.unwrap_or(f64::MAX);
        if !is_ordered || bound.min.or(bound.max).is_none() {
            return Err(format!("expect `{path}` needs a min, a max, or both with min <= max"));
        }
    }
    let stream_count: f64 = scenario.broadcasts.iter().map(|broadcast| f64::from(broadcast.stream_count)).sum();
    let removal_count: f64 =
        scenario.broadcasts.iter().map(|broadcast| f64::from(broadcast.earlier_removal_count)).sum();
    check_range("the total earlier_removal_count", removal_count, 0.0, MAX_EARLIER_REMOVAL_COUNT)?;
    check_range("the total stream_count", stream_count, 0.0, MAX_STREAM_COUNT)?;
    check_range("the number of joins and calls in the run", estimate_client_count(scenario), 0.0, MAX_CLIENT_COUNT)
}

fn estimate_client_count(scenario: &Scenario) -> f64 {
    let count_viewers =
        |broadcast: &Broadcast| f64::from(broadcast.viewer_count) + broadcast.joins_per_s * scenario.duration_s;
    let count_calls = |calls: &Calls| {
        let turnover = if calls.mean_duration_s > 0.0 { scenario.duration_s / calls.mean_duration_s } else { 0.0 };
        f64::from(calls.count) * (1.0 + turnover)
    };
    let join_events = scenario.events.iter().filter(|event| matches!(event.action, Action::Join(_)));
    let counts = scenario.broadcasts.iter().map(count_viewers).chain(scenario.calls.iter().map(count_calls));
    counts.chain(join_events.map(|event| f64::from(event.count))).sum::<f64>().round()
}

fn validate_media(profile: &MediaProfile) -> Result<(), String> {
    // Each lower limit leaves room for the payload header in every frame.
    for (key, kbps, minimum, maximum) in
        [("audio_kbps", profile.audio_kbps, 10.0, 10e3), ("video_kbps", profile.video_kbps, 20.0, 50e3)]
    {
        if kbps != 0.0 {
            check_range(key, kbps, minimum, maximum).map_err(|message| format!("{message}, or 0"))?;
        }
    }
    if profile.video_kbps > 0.0 && !profile.renditions.is_empty() {
        return Err("video_kbps and renditions exclude each other".to_owned());
    }
    let renditions = profile.list_renditions();
    if profile.audio_kbps == 0.0 && renditions.is_empty() {
        return Err("audio_kbps and video_kbps are both 0".to_owned());
    }
    check_range("the number of renditions", renditions.len() as f64, 0.0, MAX_RENDITION_COUNT as f64)?;
    if !renditions.is_sorted_by(|lower, higher| lower.kbps < higher.kbps) {
        return Err("renditions must be in ascending order of kbps".to_owned());
    }
    for rendition in renditions {
        check_range("kbps", rendition.kbps, 20.0, 50e3)?;
        check_range("keyframe_interval_s", rendition.keyframe_interval_s, 0.03, 600.0)?;
        check_range("keyframe_size_ratio", profile.keyframe_size_ratio, 1.0, 1000.0)?;
    }
    Ok(())
}

fn validate_network(scenario: &Scenario) -> Result<(), String> {
    let network = &scenario.network;
    check_range("network.relay_egress_kbps", network.relay_egress_kbps, 0.0, 1e9)?;
    for (key, name) in [("network.backbone", &network.backbone), ("network.publisher", &network.publisher)] {
        name.iter().try_for_each(|name| check_reference(key, name, "link", &scenario.links))?;
    }
    network.clients.keys().try_for_each(|name| check_reference("network.clients", name, "link", &scenario.links))?;
    check_shares("network.clients", &network.clients)?;
    check_shares("network.carriers", &network.carriers)
}

fn check_shares(key: &str, shares: &BTreeMap<impl std::fmt::Display, f64>) -> Result<(), String> {
    shares.iter().try_for_each(|(name, &share)| check_range(&format!("{key}.{name}"), share, 0.0, 1e9))?;
    if !shares.is_empty() && shares.values().all(|&share| share == 0.0) {
        return Err(format!("every share in {key} is 0"));
    }
    Ok(())
}

fn validate_broadcast(scenario: &Scenario, index: usize, broadcast: &Broadcast) -> Result<(), String> {
    check_name(&broadcast.name)?;
    if scenario.broadcasts[..index].iter().any(|earlier| earlier.name == broadcast.name) {
        return Err("an earlier broadcast has the same name".to_owned());
    }
    check_reference("media", &broadcast.media, "media", &scenario.media)?;
    check_range("questions_at_s", broadcast.questions_at_s.unwrap_or(0.0), 0.0, MAX_DURATION_S)?;
    check_range("stream_count", broadcast.stream_count, 1.0, MAX_STREAM_COUNT)?;
    check_range("zipf_exponent", broadcast.zipf_exponent, 0.0, 10.0)?;
    check_range("ramp_s", broadcast.ramp_s, 0.0, scenario.duration_s)?;
    check_range("joins_per_s", broadcast.joins_per_s, 0.0, 1e5)?;
    check_range("leaves_per_s", broadcast.leaves_per_s, 0.0, 1e5)?;
    check_range("removals_per_s", broadcast.removals_per_s, 0.0, 1e5)
}

fn validate_calls(scenario: &Scenario, calls: &Calls) -> Result<(), String> {
    check_reference("media", &calls.media, "media", &scenario.media)?;
    check_range("video_share", calls.video_share, 0.0, 1.0)?;
    if calls.video_share < 1.0 && scenario.media[&calls.media].audio_kbps == 0.0 {
        return Err(format!("video_share is below 1, but media.{} has no audio", calls.media));
    }
    check_range("ramp_s", calls.ramp_s, 0.0, scenario.duration_s)?;
    check_range("data_kbps", calls.data_kbps, 0.0, 1e6)?;
    check_range("mean_duration_s", calls.mean_duration_s, 0.0, 1e9)
}

fn check_broadcast_exists(scenario: &Scenario, name: &str) -> Result<(), String> {
    let exists = scenario.broadcasts.iter().any(|broadcast| broadcast.name == name);
    exists.then_some(()).ok_or_else(|| format!("there is no broadcast named `{name}`"))
}

fn validate_target(scenario: &Scenario, target: &Target, count: u32) -> Result<(), String> {
    match target {
        Target::Relay(Selector::Ingest | Selector::Interior) | Target::RandomViewer
            if scenario.broadcasts.is_empty() =>
        {
            Err(format!("{target} needs a broadcast"))
        }
        Target::Relay(_) => check_range("count", count, 1.0, scenario.cluster.relay_count.into()),
        Target::RandomRoster | Target::AllRosters => {
            check_range("count", count, 1.0, scenario.cluster.roster_count.into())
        }
        Target::RandomDistributor | Target::AllDistributors => match scenario.cluster.distributor_count {
            0 => Err(format!("{target} needs cluster.distributor_count")),
            distributor_count => check_range("count", count, 1.0, distributor_count.into()),
        },
        Target::Publisher(name) => check_broadcast_exists(scenario, name).and(check_range("count", count, 1.0, 1.0)),
        Target::RandomViewer => Ok(()),
        Target::RandomCaller => match &scenario.calls {
            Some(calls) => check_range("count", count, 1.0, 2.0 * f64::from(calls.count)),
            None => Err(format!("{target} needs a [calls] table")),
        },
    }
}

fn validate_event(scenario: &Scenario, event: &Event) -> Result<(), String> {
    check_range("at_s", event.start.as_secs_f64(), 0.0, scenario.duration_s)?;
    check_range("count", event.count, 1.0, MAX_CLIENT_COUNT)?;
    let (effect, target, peer) = match &event.action {
        Action::Fault { effect, target, peer } => (effect, target, peer),
        Action::Join(name) | Action::Leave(name) | Action::Remove(name) => {
            return check_broadcast_exists(scenario, name);
        }
    };
    validate_target(scenario, target, event.count)?;
    peer.iter().try_for_each(|peer| validate_target(scenario, peer, 1))?;
    match (effect, target) {
        (Effect::SetLink(name), _) => check_reference("link", name, "link", &scenario.links),
        (Effect::Drain | Effect::Tamper(_), Target::Relay(_)) => Ok(()),
        (Effect::Drain | Effect::Tamper(_), _) => Err("the target must be a relay".to_owned()),
        (
            Effect::Rebind,
            Target::Relay(_)
            | Target::RandomRoster
            | Target::AllRosters
            | Target::RandomDistributor
            | Target::AllDistributors,
        ) => Err("the target must be a viewer, a caller or a publisher".to_owned()),
        _ => Ok(()),
    }
}
