use super::*;

const SMOKE: &str = include_str!("../../../../scenarios/smoke.toml");

#[test]
fn every_scenario_in_the_repository_is_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths: Vec<_> = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(paths.len() >= 9);
    for path in paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == "toml")) {
        assert_eq!(Scenario::load(path).err(), None, "{}", path.display());
    }
}

#[test]
fn byte_order_mark_crlf_and_number_style_do_not_change_the_result() {
    let text = SMOKE.replace("relay_count = 3", "relay_count = 3.0").replace("ratio = 8.0", "ratio = 8");
    assert_eq!(Scenario::parse(&format!("\u{feff}{}", text.replace('\n', "\r\n"))), Scenario::parse(SMOKE));
    assert_eq!(Scenario::parse(SMOKE).unwrap().cluster.relay_count, 3);
}

#[test]
fn invalid_input_gives_one_line_with_the_cause() {
    for (original, replacement, expected) in [
        ("relay_count = 3", "relay_cuont = 3", "line 7: unknown field `relay_cuont`"),
        ("relay_count = 3", "relay_count = 2.5", "expected a non-negative integer"),
        ("relay_count = 3", "relay_count = 0", "cluster.relay_count is 0"),
        ("loss_percent = 15.0", "loss_percent = 150", "link.mobile: loss_percent is 150"),
        ("duration_s = 20", "duration_s = nan", "duration_s is NaN"),
        ("media = \"call\"", "media = \"a\\nb\"", "there is no [media.a\\nb]"),
        ("home = 0.4", "house = 0.4", "there is no [link.house]"),
        ("[network]", "[network]\ncarriers = { quic = 1 }", "expected `udp` or `webtransport`"),
        ("[network]", "[network]\ncarriers = { udp = 0 }", "every share in network.carriers is 0"),
        ("relay:busiest", "relay:busy", "unknown target `relay:busy`"),
        ("relay:busiest", "publisher:news", "there is no broadcast named `news`"),
        ("at_s = 10", "at_s = 21", "at_s is 21"),
        ("at_s = 10", "at_s = 10\ncount = 4", "count is 4"),
        ("at_s = 10", "at_s = 10\npercent = 4", "`percent` does not apply to this `kill` event"),
        ("at_s = 10", "at_s = 10\ndisk = \"stale\"", "needs the key `disk_at_s`"),
        ("{ min = 99.0 }", "{}", "needs a min"),
    ] {
        let message = Scenario::parse(&SMOKE.replace(original, replacement)).unwrap_err().to_string();
        assert!(message.contains(expected) && !message.contains('\n'), "{replacement}: {message}");
    }
}

#[test]
fn event_descriptions_name_what_is_counted() {
    for (keys, expected) in [
        ("action = 'remove'\nbroadcast = 'news'", "remove 1 viewer from news"),
        ("action = 'join'\nbroadcast = 'news'\ncount = 500", "500 viewers join news"),
        ("action = 'leave'\nbroadcast = 'news'", "1 viewer leaves news"),
        ("action = 'kill'\ntarget = 'relay:random'\ncount = 2", "kill relay:random x2"),
    ] {
        assert_eq!(toml::from_str::<Event>(&format!("at_s = 1\n{keys}")).unwrap().to_string(), expected);
    }
}

#[test]
fn apportioned_counts_sum_to_the_total() {
    assert_eq!(apportion_count(10, &[1.0, 1.0, 1.0]), [3, 4, 3]);
    assert_eq!(apportion_count(100, &[0.4, 0.4, 0.2]), [40, 40, 20]);
}
