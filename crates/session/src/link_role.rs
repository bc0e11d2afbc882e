//! The three kinds of link that carry media.

use std::time::Duration;

use blindrelay_transport::LinkConfig;

/// What a link is used for. It selects the link's configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkRole {
    /// The hops of a broadcast before the last. Their delay reaches every viewer, so nearly every block decodes at once.
    Backbone,
    /// The last hop of a broadcast. There are many, so sends are batched and redundancy is bounded.
    Viewer,
    /// Either hop of a call, whose frames are useless after a few hundred milliseconds.
    Call,
}

const VIEWER_CONFIG: LinkConfig = LinkConfig {
    traffic_class: LinkRole::Viewer as usize,
    is_batched: true,
    is_protected: false,
    idle_timeout: Duration::from_secs(5),
    failure_target: 0.02,
    ..LinkConfig::DEFAULT
};

const CALL_CONFIG: LinkConfig = LinkConfig {
    traffic_class: LinkRole::Call as usize,
    is_protected: false,
    is_interactive: true,
    min_repair_timeout: Duration::from_millis(400),
    // For as long as the frames can still arrive fresh.
    min_data_repair_timeout: Duration::from_millis(1800),
    waits_for_queue: false,
    failure_target: 0.008,
    max_lag: Duration::from_millis(150),
    catch_up_duration: Duration::from_secs(1),
    ..LinkConfig::DEFAULT
};

impl LinkRole {
    /// Returns the configuration of a link with this role.
    pub fn get_config(self) -> &'static LinkConfig {
        match self {
            Self::Backbone => &LinkConfig::DEFAULT,
            Self::Viewer => &VIEWER_CONFIG,
            Self::Call => &CALL_CONFIG,
        }
    }
}
